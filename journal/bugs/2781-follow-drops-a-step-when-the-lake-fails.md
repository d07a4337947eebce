# 2781. `--follow` drops a step when the lake fails

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A site was down for over 20 s. The whole step that the command held was neither saved nor kept, and the pipe had the only copy.

**Cause.** Steps were set aside only when the pipe ended, and a failed commit closed the step's spool.

**Fix.** Any error of the lake, or Ctrl-C, writes the held steps to files, which the error names. SIGTERM puts an empty file in the pipe's place, so that all that has been read is saved or kept as at any other end.

**Cost.** SIGKILL keeps nothing. Bytes that are still in the pipe are not read.

**Tests.** `test_a_step_that_the_lake_refuses_is_kept_in_a_file` and `test_a_step_under_way_is_kept_at_a_jobs_time_limit` in `tests/cli/test_following.py`.
