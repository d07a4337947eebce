# Limit: sites take their snapshots at slightly different instants

**Status:** no fix is possible without giving up the sites' independence.

**Found by** a model checking a record of clients' requests, which reports it as `mixed-instants`.

**How it shows.** While a request runs, a step is saved at a site that has answered already, and then another at a site that has not. The answer has
the later step and lacks the earlier.

**Why no fix is possible.** One instant for all sites needs an order of all their commits. That takes either a shared clock whose error is known, which
the lake does not assume, or a message between sites in each commit, which would stop a site's writers whenever a link is cut. Reading until two rounds
agree needs neither, but never ends while a simulation keeps writing.

**What still holds.** Every step that was acknowledged before the request is in it. Each step is whole and of one version, and none may drop out
between two sites: that would be a bug.

**In the manual:** [what the promises assume](../../docs/promises.md#what-no-lake-can-know).
