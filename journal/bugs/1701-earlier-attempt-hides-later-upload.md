# 1701. An earlier upload hides a later one

**Status.** Fixed.

**Found by.** A model reproducing a known issue on real processes.

**How it showed.** The link was cut just after attempt 1 saved a step. Other bytes that the second site acknowledged 5 s later, with no number, were hidden for good at the heal.

**Cause.** The site ranked its field by the claims that it had heard. The unheard claim outranked that, and claims hid fields.

**Fix.** [An upload hides only what it has compared](../no-guesses-behind-a-cut.md), so both stay as rivals. Spreading every claim before its receipt would only have narrowed the window.

**Cost.** A moved job that overlaps must call `restart`, or its readers get `Conflict`.

**Tests.** `an_attempt_that_a_site_has_not_heard_of_hides_no_later_upload` in `tests/simulation/cut_scenes.py`.
