# 2018. Missing list stops at the runs end

**Status.** Open.

**Found by.** A model checking a record of clients' requests.

**How it showed.** A request lists two parameters and four dates, with `expver=all, time=all`. One parameter has none of the dates, and its dates after the run's last step are neither delivered nor listed. The answer is marked partial, but its list is short. Every `keys(whole=True)` that leaves out keys has the same fault.

**Cause.** By reading: `Families.idle` in `query/completeness/members.py` takes a named parameter that delivers nothing for idle, once any other key is `all`. `_PartJudge.decide` in `verdict.py` then reports only its holes within the run's span, and counts it as answered.

**Fix.** None has been tried.

**Tests.** `test_dates_after_a_run_s_end_are_listed` in `tests/query/test_what_is_named_is_due.py` is expected to fail.
