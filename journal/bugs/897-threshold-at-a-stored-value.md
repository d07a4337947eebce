# A difference of totals misses its threshold

**Status.** Fixed.

**Found by.** A model reviewing input and statistics.

**How it showed.** Rain packed to 0.1 mm had 4 wet days for 6.

**Cause.** A difference of doubles was 0.9999999999999996.

**Fix.** With a threshold, a difference is rounded to the threshold's fourth digit if that moves it by no more than 2^-23 of its two totals. A tolerance of 1e-12 alone would miss constant fields and IEEE packing, which hold 32-bit floats. One of half a packing step would count days that were truly drier.

**Cost.** A sum in the same request sees the rounded differences too.

**Tests.** `tests/reductions/test_totals.py`.
