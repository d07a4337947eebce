# 1641. Upkeep waits 15 minutes after a power cut

**Status.** Open. Nothing was lost, and no answer was wrong.

**Found by.** The promise check's rule for progress, after [a whole site lost power](../the-whole-load.md#the-power-cuts).

**How it showed.** Five minutes after the cut, status still reported 5 missing copies and 9 waiting repairs, with no field lost and no stripe short of parity.
The janitor logged that one job to free bytes and one to settle spare copies had been running since its start, with about 760 waiting behind them. One repair was tried again and again. Sealing went on.
Sixteen minutes after the cut, no copy was missing and no repair waited.

**Probable cause.** Both jobs wait for every snapshot that a request has [noted in the catalog](689-short-cut-expires-a-running-download.md), and the note of a request that never resumes stays for `request_deadline`, which is 15 minutes.
The missing copies may be those of stripes whose sealing the cut broke off, since their repair waits until they are sealed or dropped. The time fits, but we did not look at the catalog.

**What would mend it.** Let work that no snapshot can concern, such as dropping a stripe that was never sealed, pass the jobs that wait.

**On one machine.** A gateway dies during a download of expiring steps. A run that is saved after its restart still takes all its 52 MB 45 s after its expiry, where 1 s is usual. The test does not wait out the 15 minutes. `test_a_dead_request_holds_only_its_own_bytes` in `tests/cluster/failures/test_what_freeing_waits_for.py` is expected to fail.
