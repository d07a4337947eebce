# 2067. Stamps split model mean

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** The mean over models with the same periods is refused as lacking steps if they stamp those periods differently.

**Cause.** By reading: `_ensembles_of` in `reductions/planning/members.py` makes a team for each `timeoffset`.

**Fix.** None has been tried.

**Tests.** `test_models_with_other_stamps_have_a_mean` in `tests/cf/test_times_of_real_files.py` is expected to fail.
