# 2026. Short run whole under as of

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** A range over three weekly fields is partial, since the run is too short to show its interval. After five more weeks are saved, the same request with that answer's snapshot is whole. A run of two monthly fields kept its mark.

**Cause.** By reading: `_narrow_group` in catalog/views/fields.py gives a snapshot today's schedule if the run has only gone on, and that schedule now shows the interval. This is also the cause of `snapshot_refused_after_next_forecast.py`.

**Fix.** None has been tried.

**Tests.** `test_a_partial_snapshot_stays_partial` in `tests/query/test_what_is_named_is_due.py` is expected to fail.
