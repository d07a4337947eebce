# A run whose declared first days never arrive is called whole

**Status.** Fixed.

**Found by.** A model reading the manual, and reproduced on real processes.

**How it showed.** A run was declared from 1 January, and began on the 3rd. `date=all` gave four of six days, unmarked.

**Cause.** Under `all`, even a declared schedule counted only from the run's first readable step.

**Fix.** A schedule that names its first date counts from there, until a later step has expired before the first readable one. A request that names a `site` or `source` is not held to it.

**Cost.** A run whose first output comes some hours into its first date must give that `time` in its schedule.

**Tests.** `test_a_declared_run_is_due_from_its_first_date_until_its_start_expires` in `tests/query/test_one_judge.py`, and `tests/cluster/reading/test_variables_that_have_gone.py`.
