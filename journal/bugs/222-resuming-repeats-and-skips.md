# Resuming by a sequence repeats one step and skips another

**Status:** fixed.

**Found by:** models testing simulations, and a recorded run under faults.

**How it showed:** A second site filled a gap while a client of server-sent events was away. It then got the last step again, and never the backfill. Also, steps came out of order when a site was added during a long poll.

**Cause:** The lake gave the sequence as the event's id, and counted the events again in another order, since the first site's early steps no longer had times. A call kept the list of sites that it began with.

**Fix:** The id is always the position. A gap that was filled behind another site comes after all that is known to have been saved before it. Each look reads the list of sites anew.

A first fix refused a bare `sequence` only where a change was marked as filling a gap. Behind a cut link nothing marks it, and the mark goes after 32 commits. `gateway/following/counting.py` now asks the opposite: is each change that it counts known to have been saved before the uncounted ones of the other logs? If not, it refuses. Copies are not told, and so do not count, and a superseded step is told beside its replacement whenever it was hidden.

**Cost:** Ids are longer. The promise check's client of these events parsed the id as a number, and now sends it back as it came. Some sequences that would have been right are refused, as in the middle of a long run that moved away and back. The check trusts the sites' clocks. To resume by a sequence may read a copied run's logs to their end.

**Tests:** `tests/cluster/simulations/test_events.py` and `tests/simulations/test_between_sites.py`.
