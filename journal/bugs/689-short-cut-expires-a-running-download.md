# A short cut makes a running request lose the steps that have since expired

**Status.** Partly fixed. It stays open for a gateway that stops, or a cut of over 30 s.

**Found by.** A model testing the storage core.

**How it showed.** A slow download of ten fields from another site began 9 s before they expired.
After the expiry the link was cut for 3 s. The download went on, and ended with no field, and all
ten listed as `expired`. Without the cut it got them all. A recorded run under faults showed it
first. The promise: a request that began before an expiry has 15 minutes to finish, and a cut costs
only time (S16, B8, C1).

**Cause.** When a site's stream breaks off, `_draw_stream` in `gateway/coordinator/answer.py` drops
what came from that site, and opens it anew. The site then takes a new snapshot, in which the steps
have expired.

**Fix.** A site tells a lost connection from a cancelled call, and keeps the snapshot for 30 s after
the former. The entry gateway takes hold of it again, and goes on with the next batch. If the site's
gateway has died, or the cut lasts longer, the snapshot is gone and its bytes may have been freed.
The site is then read anew, and the expired steps are listed.

**Cost.** The bytes of a request whose entry gateway dies are freed up to 30 s later.

**Since then.** Delaying the freeing of bytes is not enough. An expiry also takes the steps out of what a gateway can plan, at any mark, so the catalog would have to keep them for `request_deadline`. That was not built.

**Tests.** `tests/cluster/reading/test_expiry_behind_a_cut.py`. The test after it, of a restart, is expected to fail.
