# 1943. A line crosses two neighbouring holes

**Status.** Open.

**Found by.** A model that used the web page in Chromium.

**How it showed.** A monthly run lacks March, April, June and July. The plot draws one line from February to August.

**Cause.** `followsGap` in `curves.js` compares a leap with the longer of its neighbours, so each hole excuses the other.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_no_line_reaches_a_month_between_two_holes` in `tests/frontends/test_page_open_bugs.py` is expected to fail.
