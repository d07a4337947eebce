# A short cut makes a running request lose the steps that have since expired

**Status.** Fixed.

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
the former. The entry gateway takes hold of it again, and goes on with the next batch.

That left a gateway that stops, and a longer cut. So if any of a request's own steps expires before
its deadline, the site notes the snapshot in its catalog before the answer begins. Upkeep
frees nothing that such a snapshot may read. Any gateway can take it over and plan it again: an
expired step keeps its extents until its bytes are freed, and the stream knows when it was live.

The first version gave a short answer with nothing listed, which an independent tester found: a
stream remembered only its last 1,024 expiries. It now forgets none since a kept snapshot.

| Not chosen | Why |
| --- | --- |
| Free all bytes 15 minutes late | Every full site would wait that long for its room |
| Free nothing for 15 minutes after a gateway starts | Likewise, after every deploy |
| Note it after a second, as we first did | A gateway that stopped within that second had noted nothing |
| Note every snapshot | Each large read would cost two entries of the log |

**Cost.** Two entries for such a request, and it waits for the first, for a second at most. Short statistics of
such steps now pay that too: an area mean of 20 small fields took 25 to 27 ms, and 13 ms if they lasted a year
(medians of 100, three times in turn, on a busy machine). An answer of one batch does not, and nor does a long request for the lasting steps of
a rolling run, which used to. If a request never resumes, its site frees nothing newer for up to `request_deadline`.
If another site has since heard of a higher attempt, the request begins anew, and lists what has expired by then.

**Tests.** `tests/cluster/reading/test_expiry_behind_a_cut.py`, `tests/catalog/test_kept_snapshots.py` and `tests/simulation/expiry_scenes.py`.
