# A jump of the clocks ends a mirror

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The target's clocks were 30 days ahead for ten seconds. A mirror with a date 20 days ahead was deleted.

**Cause.** Its end was judged by the machines' vote.

**Fix.** It is judged by the clock that expires fields, which ignores jumps.

**Cost.** None.

**Tests.** `a_jump_of_the_clocks_ends_no_mirror` in `tests/simulation/copied_run_scenes.py`.
