# 2117. Long baseline stalls gateway

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** An anomaly by `hour_of_day` with the mistyped baseline 2000 to 2999 takes 30 to 60 s and 1.2 GB for 40 small fields. Other points waited up to 14 s. Once, the site was `unreachable` afterwards.

**Cause.** The planner listed every hour of the baseline, to learn which hours of the day lack a step.

**Fix.** It looks no further than 100,000 periods, and at least nine years, from the rows. Every kind of period has been lacking by then. Rows that are themselves over 5 million periods apart get 413.

**Cost.** None.

**Tests.** `test_a_mistyped_baseline_takes_little_memory` in `tests/reductions/test_memory_of_a_request.py`.
