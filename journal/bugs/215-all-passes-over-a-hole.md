# 215. `all` passes over a hole

**Status:** fixed.

**Found by** the simulator, with seeds 1301800 and 1303616 of commit 69555ef5.

**How it showed.** A parameter that only some steps have was listed as missing on every other day, though it had fields on two days in a row.

**Cause.** Both seeds repeat, and their lists of missing days fit one cause. The rule for a field that is alone in time was not it. In 1303616, one site had the parameter on days 100, 102 and 110, and another on day 109.
Every second day fitted the first three, and they span five such intervals, so that spacing was kept for the time before day 109. In 1301800 the days were 99, 101, 103 and 107, and then 108.
The manual keeps a spacing that has lasted four intervals. The code measured the span, which a few scattered fields can fill.

**Fix.** An earlier spacing of days is believed only if four pairs of neighbours had that distance. Otherwise the next spacing holds in its place. This is decided when reading, so no stored entry changes its effect.
A spacing of hours is still measured by its span, since a schedule does not keep its first hours.

**Cost.** Sparse output that turns denser before it has shown four intervals is refused until it is declared.

**Tests.** `tests/query/test_one_judge.py` has the days of the second seed.
