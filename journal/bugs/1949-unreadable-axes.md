# 1949. The plot's axes and readout fail in three cases

**Status.** Fixed.

**Found by.** A model that used the web page in Chromium.

**How it showed.** A Gregorian run of the years 1 to 3 has no ticks. Yearly means of two calendars are read out one at a time. A single temperature gets an axis from 0 to 430 K. The last tick of other calendars was also seen cut off, which no test shows.

**Cause.** By reading: `chart.js` leaves Gregorian ticks and the range of values to uPlot. The readout matches points by their period's middle, which differs between calendars.

**Fix.** Years before 200 get the page's own ticks, with room for the last. A period lies halfway between its two ends on the axis's calendar. A constant gets a margin of 1%.

**Cost.** None.

**Tests.** `test_the_first_years_have_ticks`, `test_a_year_of_two_calendars_is_read_out_together` and `test_the_axis_of_one_value_stays_near_it` in `tests/frontends/test_page_is_true_to_the_lake.py`.
