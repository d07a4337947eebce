# 2025. Snapshot refused after next forecast

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A request by `valid` over an archive of forecasts whose steps widen is whole. As soon as the next forecast is saved, the same request with `as_of` is `Incomplete`, and lists fields of that later forecast as `absent`. Nothing has expired or been hidden. In other histories, gaps that the first answer listed were no longer listed under `as_of`.

**Cause.** `catalog/views/fields.py`, `_narrow_group` gives a snapshot today's schedule if the run "only went on", and `query/completeness/valid_times.py`, `without_stand_ins` judges by its `last`.

**Fix.** A snapshot gets the schedule that its own steps show. Where the record counts steps that the site lacks, or the run has over 10,000 or lies in over eight streams, today's record is cut at the snapshot's last step.

**Cost.** A request with `as_of` goes through up to 10,000 step numbers of a run that has gone on, or all of them if any was hidden.

**Tests.** `test_a_snapshot_stays_whole_after_the_next_forecast` in `tests/query/test_what_is_named_is_due.py`.
