# 1943. A line crosses two neighbouring holes

**Status.** Fixed.

**Found by.** A model that used the web page in Chromium.

**How it showed.** A monthly run lacks March, April, June and July. The plot draws one line from February to August.

**Cause.** `followsGap` in `curves.js` compares a leap with the longer of its neighbours, so each hole excuses the other.

**Fix.** In a partial answer, a spacing is usual only if one side has it three times. A whole answer keeps the old rule, so a forecast whose last steps widen keeps its line.

**Cost.** In a partial answer, the last steps of a forecast that has just widened may be dots.

**Tests.** `test_no_line_reaches_a_month_between_two_holes` in `tests/frontends/test_page_is_true_to_the_lake.py`.
