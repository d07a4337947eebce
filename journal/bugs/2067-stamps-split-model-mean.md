# 2067. Stamps split model mean

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** The mean over models with the same periods is refused as lacking steps if they stamp those periods differently.

**Cause.** `_ensembles_of` in `reductions/planning/members.py` makes a team for each `timeoffset`.

**Fix.** Members that differ in `timeoffset` are pooled, and the result is dated by the periods' starts.

**Cost.** Such a request needs upgraded gateways and clients.

**Tests.** `test_models_with_other_stamps_have_a_mean` in `tests/cf/test_statistics_of_files.py`.
