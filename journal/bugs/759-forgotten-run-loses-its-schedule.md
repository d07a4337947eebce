# A forgotten run loses its declared schedule, and its gaps count as whole

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A declaration holds until a later one replaces it. A run declared `every=1d`, expired, and was forgotten after 1,300 other streams. It then went on with three of five days, and declared nothing anew. `date=all` gave those three as a whole answer. Before the run was forgotten, the request was refused and named the two absent days.

**Cause.** `_forget_records` in `catalog/rules/forgetting.py` keeps a record for its attempts and publications, but not for its schedule. So the spacing is inferred again.

**Fix.** From format 4 on, a record with a schedule is kept.

**Cost.** One small record for each such run, for good.

**Tests.** `test_a_forgotten_run_keeps_its_declared_schedule` in `tests/simulations/test_after_forgetting.py`.
