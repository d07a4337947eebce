# 1714. Parts of two realizations form one step

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** Two jobs wrote two realizations under one `stream`. Half of each was saved as a step, and the other parts got `Conflict`.

**Cause.** Only `number` counted as a member.

**Fix.** For parts, `realization` does too.

**Cost.** None.

**Tests.** `test_realizations_under_one_name_may_have_their_own_jobs_or_share_a_step` in `tests/cluster/simulations/test_parts.py`.
