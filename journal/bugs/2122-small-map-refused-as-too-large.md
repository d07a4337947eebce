# 2122. Small map refused as too large

**Status.** Open.

**Found by.** A model stressing the lake.

**How it showed.** The 30-year mean of a coarser model on a 1° grid has 65,160 values. As NetCDF it gets 413: "the answer has more than 268,435,456 values: ask in parts, or with `reduce`". The mean of ten years is as large, and is answered.

**Cause.** By reading: `ReducedAssembly.size` (`client/results/reduced.py`) counts every step at every new place. But only the stored cells arrive, and a mean is interpolated last (`_may_interpolate_last`).

**Fix.** None has been tried.

**Tests.** `test_a_small_map_of_many_steps_is_answered` in `tests/reductions/test_memory_of_a_request.py` is expected to fail.
