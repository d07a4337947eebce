# 501. What no fault check exercises

**Status:** partly fixed.

**Found by** a model reviewing the fault checks.

**How it showed.** No check copied a run, or recorded an event's fields. None had members, forecasts, declared schedules, `free`, quotas, the lazy view, deep stripes, or clock steps of under an hour. Nothing ran `checks/upgrade.py`.

**Cause.** The workloads were never given them.

**Fix.** The suite now runs the upgrade check from the last release. The promise check and the simulator still lack the rest.

**Cost.** About two minutes of one worker.

**Tests.** `tests/compatibility/test_rolling_upgrade.py`.
