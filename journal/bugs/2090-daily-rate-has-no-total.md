# 2090. Daily rate has no total

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** Rain in `mm/day` is "neither a rate nor an amount". The error advises `sum`, which for monthly means is a thirtieth of the rain.

**Cause.** `units_times_seconds` in `model/meaning.py` knows only rates per second.

**Fix.** A rate may be per second, minute, hour or day.

**Cost.** Such a request needs upgraded gateways and clients.

**Tests.** `test_a_total_follows_the_units_of_its_rate` in `tests/cf/test_statistics_of_files.py`.
