# A replaced job of over 100 members writes on, and its restart is refused

**Status.** Fixed in format 5, by [explicit attempts](../explicit-attempts.md). A connection remembers nothing, and the restart itself keeps the old job out. All three tests in `tests/cluster/writing/test_knowing_a_writer.py` pass.
The rest of this page describes format 4.

**Found by** a model testing the storage core.

**How it showed.** A job sent each step of 101 members in an upload for each member. It was restarted with `attempt=1` and `supersede`, and went on. All 101 members of its next step were saved, and all of the restart's got `Conflict`. A whole answer then had one step of each job.
With 100 members the old job is kept out. The manual names no such limit.
The promise: a replaced job gets `Conflict` even if it names no attempt (M3, M4).

**Cause.** The client's `Job` keeps its attempts for `MEMBERS_KEPT` members of all simulations together, and drops the least recently used. A job that goes round more than that has always just forgotten the next one, and is taken for a new job.

**Fix.** The client also keeps the highest attempt that its job has been in, for each of 50 runs. Once it has 100 members, one that it does not know is taken to be in no higher attempt than that.

**Cost.** Such a job must name the attempt, or connect anew, to begin a member that another has restarted. The header grows by an entry for each run.

**Left open at the time.** A job still forgets if it goes round more than 50 runs or forecasts with over 100 members in all, or if a forgotten member is restarted with a number that the job has used for another.

**Tests.** `tests/cluster/writing/test_knowing_a_writer.py`, which also shows both open cases.
