# 1940. A second calendar changes the page's dates

**Status.** Fixed.

**Found by.** A model that used the web page in Chromium.

**How it showed.** A `360_day` run was plotted up to 2001-02-30. Once a Gregorian run was ticked too, the plot had 117 of 119 days, with no mark. With no dates typed, whole months of two runs that end with February are called partial, for lack of 1 March.

**Cause.** With several calendars, `dates.js` turns both ends into Gregorian times, and asks every run for that one range.

**Fix.** With several calendars, both ends are spelled as text that means the same date in each. A stored end that a Gregorian run lacks is asked for as `..`. A typed end that no one range can express, such as 29 February 2001, is refused by name.

**Cost.** An end that is asked for as `..` does not mark the shorter run as partial.

**Tests.** `test_a_second_calendar_takes_no_days_from_the_first` and `test_whole_months_of_two_calendars_are_not_partial` in `tests/frontends/test_page_is_true_to_the_lake.py`.
