# 2090. Daily rate has no total

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** Rain in `mm/day` is "neither a rate nor an amount". The error advises `sum`, which for monthly means is a thirtieth of the rain.

**Cause.** By reading: `units_times_seconds` in `model/meaning.py` knows only rates per second.

**Fix.** None has been tried.

**Tests.** `test_a_daily_rate_has_a_total` in `tests/cf/test_values_of_real_files.py` is expected to fail.
