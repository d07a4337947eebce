# Two sites both save other bytes for one key, with every link up

**Status:** fixed.

**Found by:** a model testing the storage core.

**How it showed:** A run has been written at two sites, 20 ms apart. Two writers send other bytes for one step, one to each site, at the same moment. Both get `saved`, in 10 of 10 tries, and every request for that step then gets `Conflict`. It happens with plain uploads, with `replace`, and with the same `attempt`. A resend that races a correction at the other site can do it too, and so can an upload that races `reinstate`. Different attempts, and races within one site, ended rightly.

The promise: other bytes for a saved key get `Conflict`, or replace it. The manual allows two versions only behind a cut link.

**Cause:** `Committer._decide` in `gateway/writing/committing/commit.py` asks the other sites, and `_save` then commits here alone. Nothing reserves the keys in between, so each site finds the other empty. The reconciler later notes the rivals, and settles nothing.

**Fix:** from format 4 on, a site that is asked about steps which are about to be saved notes that in its catalog before it answers. A commit is turned down if its site was asked about the same times of the run since it began to ask. So at least one of two racing uploads asks again, and finds the other. The site whose name comes later waits first. A note in a gateway's memory would have missed the site's other gateways.

`reinstate` needs no note. An upload sees the other version either as readable, and gets `Conflict`, or as withdrawn, and orders it superseded. That order also hides a field that was reinstated meanwhile.

**Cost:** while a run is written at several sites, each upload waits for one catalog entry at the others. Jobs that write the same step at two sites at one moment take turns. At first a site gave up its note after a second, and answered as if it had made it, so a stall of 3 s left two versions. It now says so, and the uploader asks again. Only after 15 s of one stall is it no better than a silent site.

**Tests:** `tests/cluster/writing/test_racing_writers.py::test_other_bytes_for_one_key_at_two_sites_leave_one_version`. The next test there races `reinstate`, and `test_stalled_catalog.py` beside it stalls a catalog.
