# Two sites both save other bytes for one key, with every link up

**Status:** open.

**Found by:** a model testing the storage core.

**How it showed:** A run has been written at two sites, 20 ms apart. Two writers send other bytes for one step, one to each site, at the same moment. Both get `saved`, in 10 of 10 tries, and every request for that step then gets `Conflict`. It happens with plain uploads, with `replace`, and with the same `attempt`. A resend that races a correction at the other site can do it too, and so can an upload that races `reinstate`. Different attempts, and races within one site, ended rightly.

The promise: other bytes for a saved key get `Conflict`, or replace it. The manual allows two versions only behind a cut link.

**Cause:** `Committer._decide` in `gateway/writing/committing/commit.py` asks the other sites, and `_save` then commits here alone. Nothing reserves the keys in between, so each site finds the other empty. The reconciler later notes the rivals, and settles nothing.

**Fix:** none yet. Have a site that is asked about keys remember the question for a few seconds, and make its own upload of those keys ask again, with the sites' names to break the tie.

**Tests:** `tests/cluster/writing/test_racing_writers.py::test_other_bytes_for_one_key_at_two_sites_leave_one_version`.
