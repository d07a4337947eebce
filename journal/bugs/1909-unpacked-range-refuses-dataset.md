# 1909. Unpacked range refuses dataset

**Status.** Fixed.

**Found by.** A model testing the fixes of reading files.

**How it showed.** A Dataset of packed values with a range in unpacked units was refused: 277.66 lay "outside" 150 to 350.

**Cause.** A fix of [2083](2083-flags-replace-units.md) applied the range to stores and Datasets, and took whole floats for packed values.

**Fix.** That rule was undone.

**Cost.** 2083 needed another fix.

**Tests.** `test_a_range_does_not_count_in_stores_and_datasets` in `tests/cf/test_values.py`.
