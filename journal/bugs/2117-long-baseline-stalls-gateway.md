# 2117. Long baseline stalls gateway

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** An anomaly by `hour_of_day` with the mistyped baseline 2000 to 2999 takes 30 to 60 s and 1.2 GB for 40 small fields. Other points waited up to 14 s. Once, the site was `unreachable` afterwards.

**Cause.** By reading: `starts_between` in reductions/planning/calendar.py lists every hour of the baseline for `_in_every_year`, in the gateway's own process.

**Fix.** None has been tried.

**Tests.** `test_a_long_baseline_holds_up_no_point` in `tests/cluster/failures/test_nobody_is_held_up.py` is expected to fail.
