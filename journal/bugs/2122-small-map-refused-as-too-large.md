# 2122. Small map refused as too large

**Status.** Fixed.

**Found by.** A model stressing the lake.

**How it showed.** The 30-year mean of a coarser model on a 1° grid has 65,160 values. As NetCDF it gets 413: "the answer has more than 268,435,456 values: ask in parts, or with `reduce`". The mean of ten years is as large, and is answered.

**Cause.** `ReducedAssembly.size` counted every step at every new place. But only the stored cells arrive, and a mean is interpolated last.

**Fix.** The answer and its inputs are checked apart. Inputs count at the new places only if they are interpolated first, and the refusal then says so.

**Cost.** A mean whose missing cells change with time is refused only once its fields have arrived.

**Tests.** `test_a_small_map_of_many_steps_is_answered` and `test_a_map_whose_inputs_are_too_many_is_refused_for_that` in `tests/reductions/test_memory_of_a_request.py`.
