# 2026. Short run whole under as of

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** A range over three weekly fields is partial, since the run is too short to show its interval. After five more weeks are saved, the same request with that answer's snapshot is whole. A run of two monthly fields kept its mark.

**Cause.** `_narrow_group` in catalog/views/fields.py gives a snapshot today's schedule if the run has only gone on, and that schedule now shows the interval. This is also the cause of `snapshot_refused_after_next_forecast.py`.

**Fix.** A snapshot gets the schedule that its own steps show. Where the record counts steps that the site lacks, or the run has over 10,000 or lies in over eight streams, today's record is cut at the snapshot's last step.

**Cost.** A request with `as_of` goes through up to 10,000 step numbers of a run that has gone on, or all of them if any was hidden.

**Tests.** `test_a_snapshot_keeps_its_verdict_when_its_run_goes_on` in `tests/query/test_what_is_named_is_due.py`.
