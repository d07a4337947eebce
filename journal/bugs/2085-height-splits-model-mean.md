# 2085. Height splits model mean

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** The mean of `tas` over a model at 2 m and one at 1.5 m is refused with "some periods lack steps". A join of runs with and without the height is refused too.

**Cause.** By reading: `_OWN_KEYS` in `reductions/planning/members.py` keeps levels apart in `_ensembles_of`, even those from a scalar height.

**Fix.** None has been tried.

**Tests.** `test_a_scalar_height_does_not_split_models` in `tests/cf/test_values_of_real_files.py` is expected to fail.
