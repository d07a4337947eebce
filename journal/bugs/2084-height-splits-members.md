# 2084. Height splits members

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** If one member lacks the scalar height, the mean of `realization=all` is two series, of one member and of two, both marked whole. They differ in `levelist`. Naming the three members is refused.

**Cause.** `_ensembles_of` in `reductions/planning/members.py` counts the due members for each level, and `scalar_keys` in `client/cf/keys.py` makes the height a level.

**Fix.** If each member has a CF variable at one level, a height or depth that some leave unstated does not tell them apart. Stored keys are unchanged.

**Cost.** Such a request needs upgraded gateways and clients.

**Tests.** `test_a_scalar_height_splits_no_ensemble` in `tests/cf/test_statistics_of_files.py`, and `test_named_members_are_pooled_though_one_lacks_the_height` in `tests/cf/test_ordinary_files.py`.
