# 2018. Missing list stops at the runs end

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests.

**How it showed.** A request lists two parameters and four dates, with `expver=all, time=all`. One parameter has none of the dates, and its dates after the run's last step are neither delivered nor listed. The answer is marked partial, but its list is short. Every `keys(whole=True)` that leaves out keys has the same fault.

**Cause.** `Families.idle` in `query/completeness/members.py` takes a named parameter that delivers nothing for idle, once any other key is `all`. `_PartJudge.decide` in `verdict.py` then reports only its holes within the run's span, and counts it as answered.

**Fix.** If a named combination delivers nothing, the request gives dates, and its run has some of them, all those dates are judged.

**Cost.** None.

**Tests.** `test_dates_after_a_run_s_end_are_listed` in `tests/query/test_what_is_named_is_due.py`.
