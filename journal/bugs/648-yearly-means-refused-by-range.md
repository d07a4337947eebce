# Yearly and quarterly means in hours are refused by a range of dates

**Status.** Fixed.

**Found by** a model testing the fixes to what is missing.

**How it showed.** Means with steps such as `0-8760` were whole for `date=all`, but a range of dates listed every other day as absent.

**Cause.** A spacing of over a month is believed only if each field's period fills it. The fix of 223 recognised such periods, but did not tell the rule for the spacing. It also needed two periods of different lengths.

**Fix.** The number of months that the steps last is passed on as the period. Periods of equal length count if their starts are as many months apart.

**Cost.** None.

**Tests.** `tests/query/test_one_judge.py`.
