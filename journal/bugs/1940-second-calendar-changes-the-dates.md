# 1940. A second calendar changes the page's dates

**Status.** Open.

**Found by.** A model that used the web page in Chromium.

**How it showed.** A `360_day` run was plotted up to 2001-02-30. Once a Gregorian run was ticked too, the plot had 117 of 119 days, with no mark. With no dates typed, whole months of two runs that end with February are called partial, for lack of 1 March.

**Cause.** With several calendars, `dates.js` turns both ends into Gregorian times, and asks every run for that one range.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_a_second_calendar_takes_no_days_from_the_first` and `test_whole_months_of_two_calendars_are_not_partial` in `tests/frontends/test_page_open_bugs.py` are expected to fail.
