# 1951. The filter misses a month, and a calendar's other name

**Status.** Fixed.

**Found by.** A model that used the web page in Chromium.

**How it showed.** Neither `2019-03` nor `365_day` finds a run that was saved with both.

**Cause.** The filter compared words with the values of keys alone. Those hold one name of a calendar, and no times.

**Fix.** A month or day finds the runs that span it, and a calendar is found by each of its names.

**Cost.** None.

**Tests.** `test_the_filter_finds_a_month_and_a_calendar_s_other_name` in `tests/frontends/test_page_is_true_to_the_lake.py`.
