# With the lowest allowed cftime, NetCDF times lose their zone

**Status.** Fixed.

**Found by.** A model running the NetCDF tests on the lowest versions.

**How it showed.** A reference time that ends in `-6:00` was read six hours early.

**Cause.** cftime ignores a zone with one digit for its hours, up to 1.6.6.

**Fix.** The lowest cftime is 1.6.7.

**Cost.** None.

**Tests.** `test_a_reference_time_is_read_to_its_end` in `tests/cf/test_meanings.py`, as `scripts/check-installs` runs it.
