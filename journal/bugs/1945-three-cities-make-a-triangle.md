# 1945. Three cities make a triangle

**Status.** Open.

**Found by.** A model that used the web page in Chromium.

**How it showed.** `Paris; Cairo; Moscow` gives the mean over a polygon, though the manual says that `;` separates points.

**Cause.** The page takes three or more places for corners.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_three_cities_are_three_points` in `tests/frontends/test_page_open_bugs.py` is expected to fail.
