# 2840. Times that were multiplied in float32 stay off the hour

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A model wrote hourly times as a count times 1/24 of a day, in float32. In its tenth year 32 of 48 were saved as 01:00:07 and the like.

**Cause.** The fix of 2658 took a round time only if the file had exactly its nearest float32, and a product can be one further off.

**Fix.** One float32 further counts too, if that makes uneven times even and they are not all whole minutes. The first fix spared only whole minutes, and so moved exact stamps such as 00:07:30.

**Cost.** None.

**Tests.** `test_times_that_were_multiplied_in_float32_are_round` and `test_exact_stamps_in_the_middle_of_periods_stay_in_float32` in `tests/cf/test_ordinary_files.py`.
