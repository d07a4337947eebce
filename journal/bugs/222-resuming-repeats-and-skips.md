# Resuming by a sequence repeats one step and skips another

**Status:** partly fixed.

**Found by:** models testing simulations, and a recorded run under faults.

**How it showed:** A second site filled a gap while a client of server-sent events was away. It then got the last step again, and never the backfill. Also, steps came out of order when a site was added during a long poll.

**Cause:** The lake gave the sequence as the event's id, and counted the events again in another order, since the first site's early steps no longer had times. A call kept the list of sites that it began with.

**Fix:** The id is always the position. A gap that was filled behind another site comes after all that is known to have been saved before it, and a sequence is refused where that is not known. Each look reads the list of sites anew.

A bare `sequence` can still name another step if the gap was filled behind a cut link, or over 32 commits ago at its own site. Nothing then records that it was a gap. The manual says to resume from the position.

**Cost:** Ids are longer. The promise check's client of these events parsed the id as a number, and now sends it back as it came.

**Tests:** `tests/cluster/simulations/test_events.py` and `tests/simulations/test_between_sites.py`.
