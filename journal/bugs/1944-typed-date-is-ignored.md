# 1944. A date in another form is ignored

**Status.** Fixed.

**Found by.** A model that used the web page in Chromium.

**How it showed.** With `2001-1-30`, `30/01/2001` or `20010130` as the end of a `360_day` run, the plot keeps its old range and gives no message.

**Cause.** Such calendars get a text box, and `dates.js` passes over whatever is not `YYYY-MM-DD`.

**Fix.** A date that begins with its year is read in any usual spelling. Other text stays in its box, and a message replaces the plot.

**Cost.** None.

**Tests.** `test_a_typed_date_is_used_or_refused` in `tests/frontends/test_page_is_true_to_the_lake.py`.
