# A site restored from before the first project opens a private run's step

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Kestrel's machines all went back to a backup from before the lake's first project. While Orca was down, an admin saved that project's next step at Kestrel with no `project`. Any reader got it, also after Orca's return. Such a site likewise accepts [a token that was revoked since](1851-cut-off-site-accepts-a-revoked-token.md).

**Cause.** A catalog that knows no project takes the lake to have none, since the first needs every site's consent. The backup lacks that consent, and nothing tells a whole site's restore from a power cut.

**Fix.** A catalog that knows no project records which of its node processes ran when it last knew that no other site has one. It believes that only while one of those processes still runs, and otherwise hears from every site again. The first try did so after each gateway's start. Then one gateway's restart during another site's outage hid an admin's new run from every reader, in a lake that never had a project.
The second waited for every other site, so one dead site hid new runs after any reboot, and their jobs got `Forbidden`. Since the first project needs every site's consent, the word of one site that is in service and is itself sure is now enough, and a job is told to wait. If no such site answers, a reboot and a restore cannot be told apart. The run then stays hidden, which ends by itself, while a leak does not.
Such an upload is [now refused](../no-project-in-doubt.md) instead, so nothing is hidden.

**Cost.** In a lake without projects, after all of a site's nodes have stopped, an admin of every site must give a new run there a `project` or `-`, until the site has heard from one that kept running, or from all. `never_restored` avoids that. Such a lake also logs one entry for each start of a node.

**Tests.** `tests/security/test_restored_sites.py`.
