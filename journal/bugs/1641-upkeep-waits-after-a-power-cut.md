# 1641. Upkeep waits 15 minutes after a power cut

**Status.** Fixed.

**Found by.** The promise check's rule for progress, after [a whole site lost power](../the-whole-load.md#the-power-cuts).

**How it showed.** Five minutes after the cut, status still reported 5 missing copies and 9 waiting repairs, with no field lost and no stripe short of parity.
The janitor logged that one job to free bytes and one to settle spare copies had been running since its start, with about 760 waiting behind them. One repair was tried again and again. Sealing went on.
Sixteen minutes after the cut, no copy was missing and no repair waited.

**Cause.** All freeing waited for the oldest reader of the site, and the snapshot of a request that never resumes stays for `request_deadline`.
Jobs waited inside their workers, so a few held up all. The missing copies were probably those of stripes whose sealing the cut broke off, which waited too.

**Fix.** A kept snapshot holds only volumes that the site had when it was noticed, and none that has only later runs. It holds no copy or shard whose fields are whole elsewhere, since a request that resumes finds them there.
A stripe that was never sealed waits for nobody. A job that has waited for 5 s leaves its worker to others.
A request at a gateway that answers still holds back all freeing while it runs, since gateways tell only the age of their oldest. Only the VMs could confirm the power cut itself.

**Cost.** None.

**Tests.** `a_dead_request_holds_only_its_own_bytes` in `tests/simulation/freeing_scenes.py`, and `test_a_job_that_waits_long_leaves_its_worker_to_others` in `tests/operations/test_worklist.py`.
