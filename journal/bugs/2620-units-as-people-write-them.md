# 2620. Some rates had no total, or garbled units

**Status.** Fixed.

**Found by.** A model comparing the units library with the last release.

**How it showed.** `[W/m2]` and `kg-m-2-s-1` were no rates, and the total of `ug PM2.5 m-2 s-1` had `PM5/2`.

**Cause.** Units are free text, and all of it went to a parser of formulas.

**Fix.** Chemical names and remarks stay as written. Brackets, hyphens between factors and the minus sign are read. Text that is no formula loses only its `/s` or `s-1`, or has `J` for `W`, as in the last release.

**Cost.** None.

**Tests.** `test_a_rate_is_read_as_people_write_it` in `tests/cf/test_statistics_of_files.py`.
