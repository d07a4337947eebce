# `caught_up` is early after the target's maintenance

**Status.** Fixed.

**Found by.** A model that followed other testers' leads.

**How it showed.** A source began a run while the target was closed. As the target returned, `caught_up` was past steps that it lacked.

**Cause.** A closed site hears of no new run, so its feeds took the source for one with nothing.

**Fix.** As for [1779](1779-caught-up-passes-a-silent-site.md).

**Cost.** As there.

**Tests.** `caught_up_waits_for_a_run_that_begins_during_a` in `tests/simulation/copied_run_scenes.py`.
