# 2590. A background job that stops gives no sign

**Status.** Fixed.

**Found by.** A model reading the design.

**How it showed.** By reading only. Status showed no job that hung, or that kept failing with `Unavailable`. A job that awaited something cancelled ended for good, and its failure was cleared.

**Cause.** `Background` in `host/process.py` reported only unexpected exceptions.

**Fix.** A stray cancellation is a failure, and the job goes on. A repeated job, or a volume's job, shows once it has found nobody for ten minutes. A round shows once it has run for an hour.
Scrubbing, mirrors and the loops that wait for work may last, so their hanging does not show here. Mirrors have their lag.

**Cost.** During a long outage of another site, jobs that need it may show as failing too.

**Tests.** `test_a_job_that_stops_or_keeps_failing_shows_until_it_succeeds` in `tests/host/test_background.py`.
