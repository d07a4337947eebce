# 1951. The filter misses a month, and a calendar's other name

**Status.** Open.

**Found by.** A model that used the web page in Chromium.

**How it showed.** Neither `2019-03` nor `365_day` finds a run that was saved with both.

**Cause.** Not traced.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_the_filter_finds_a_month_and_a_calendar_s_other_name` in `tests/frontends/test_page_open_bugs.py` is expected to fail.
