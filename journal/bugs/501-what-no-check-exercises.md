# 501. What no fault check exercises

**Status:** partly fixed. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by** a model reviewing the fault checks.

**How it showed.** No check copied a run, or recorded an event's fields. None had members, forecasts, declared schedules, `free`, quotas, the lazy view, deep stripes, or clock steps of under an hour. Nothing ran `checks/upgrade.py`.

**Cause.** The workloads were never given them.

**Fix.** The suite runs the upgrade check from the last release. The promise check and the simulator have a client that saves an ensemble, copies some members, corrects one field, withdraws one member's step,
copies the rest and frees the originals. Its judge follows each field through reads and events. Every event of a simulation that moves or restarts must have a key that selects just the fields that changed.

A key is judged against the fields that had been saved when it was told. Our first rule took in later ones too, and failed: a key leaves out `param` or `number` while its step has no other.

The new client met [a step that is announced twice](676-copy-corrected-at-its-site-told-twice.md) in one of its first seeds. While that is open, it sends no correction to the copy's site.

[Random histories](../reference-model.md) write at the silent site, and take forecasts and declared schedules through a cut, but through no other fault. Quotas, the lazy view and short clock steps still meet no faults, and deep stripes only with a setting.

**Cost.** About two minutes of one worker for the upgrade, and 3% more calls in a run.

**Tests.** `tests/compatibility/test_stopped_upgrade.py`, and in `tests/promises`, `test_judge_ensembles.py` and `test_judge_simulations.py`.
