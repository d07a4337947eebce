# 2856. A whole snapshot of a forecast gains a gap

**Status.** Open.

**Found by.** A model testing the fixes of requests.

**How it showed.** A forecast lay at two sites, and `step=all` was whole. A later step was saved and restarted, and the run went on. The snapshot then lacked that step as `absent`. Version 0.4 did the same.

**Cause.** By reading, a schedule that is kept for snapshots has the steps up to its next change, and so some that were saved after the snapshot.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** `test_a_step_that_is_saved_and_restarted_later_is_not_due_in_a_snapshot` in `tests/cluster/reading/test_snapshots.py` is expected to fail.
