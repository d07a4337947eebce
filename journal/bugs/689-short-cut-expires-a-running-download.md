# A short cut makes a running request lose the steps that have since expired

**Status.** Open.

**Found by.** A model testing the storage core.

**How it showed.** A slow download of ten fields from another site began 9 s before they expired.
After the expiry the link was cut for 3 s. The download went on, and ended with no field, and all
ten listed as `expired`. Without the cut it got them all. A recorded run under faults showed it
first. The promise: a request that began before an expiry has 15 minutes to finish, and a cut costs
only time (S16, B8, C1).

**Cause.** When a site's stream breaks off, `_draw_stream` in `gateway/coordinator/answer.py` drops
what came from that site, and opens it anew. The site then takes a new snapshot, in which the steps
have expired.

**Fix.** None yet. Have the site keep the first snapshot pinned for a while after its stream breaks,
and reopen at that one.

**Tests.** `tests/cluster/reading/test_expiry_behind_a_cut.py` is expected to fail.
