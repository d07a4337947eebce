# A mirror skips a reinstated field

**Status.** Fixed.

**Found by.** A model that followed other testers' leads.

**How it showed.** A mirrored variable was withdrawn with `free`, and reinstated after the target's copy had gone. The mirror caught up without it.

**Cause.** Any version that had expired at the target since the order counted as settled.

**Fix.** Only one that expired while it was readable does.

**Cost.** None.

**Tests.** `a_field_that_was_freed_at_the_target_is_copied_when_it_is_reinstated` in `tests/simulation/copied_run_scenes.py`.
