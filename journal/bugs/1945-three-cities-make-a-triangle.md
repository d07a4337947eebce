# 1945. Three cities make a triangle

**Status.** Fixed.

**Found by.** A model that used the web page in Chromium.

**How it showed.** `Paris; Cairo; Moscow` gives the mean over a polygon, though the manual says that `;` separates points.

**Cause.** The page takes three or more places for corners.

**Fix.** Places between semicolons are points. They make a polygon only if the last repeats the first.

**Cost.** A typed polygon must now be closed. Links keep their polygons.

**Tests.** `test_three_cities_are_three_points` in `tests/frontends/test_page_is_true_to_the_lake.py`.
