# 2084. Height splits members

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** If one member lacks the scalar height, the mean of `realization=all` is two series, of one member and of two, both marked whole. They differ in `levelist`. Naming the three members is refused.

**Cause.** By reading: `_ensembles_of` in `reductions/planning/members.py` counts the due members for each level, and `scalar_keys` in `client/cf/keys.py` makes the height a level.

**Fix.** None has been tried.

**Tests.** `test_a_scalar_height_does_not_split_members` in `tests/cf/test_values_of_real_files.py` is expected to fail.
