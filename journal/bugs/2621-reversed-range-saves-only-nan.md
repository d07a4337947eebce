# 2621. A range from high to low saved only NaN

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A file with a `valid_range` of 350 to 150 was acknowledged, and all its values were NaN.

**Cause.** `ValidRange` sorted the ends, for the sake of negative scale factors, and so found valid values where netCDF4 masked them all.

**Fix.** The ends are swapped only for a negative scale factor.

**Cost.** None.

**Tests.** `test_a_range_from_high_to_low_is_refused` in `tests/cf/test_values.py`.
