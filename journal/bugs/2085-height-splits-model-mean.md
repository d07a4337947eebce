# 2085. Height splits model mean

**Status.** Fixed for statistics. Open: a join of runs of which only some state the height is refused as ambiguous, unless they were ingested with `--set levtype=hl --set levelist=2`.

**Found by.** A model trying public reports and files.

**How it showed.** The mean of `tas` over a model at 2 m and one at 1.5 m is refused with "some periods lack steps". A join of runs with and without the height is refused too.

**Cause.** `_OWN_KEYS` in `reductions/planning/members.py` keeps levels apart in `_ensembles_of`, even those from a scalar height.

**Fix.** If each model has a CF variable at one height, heights of up to 10 m are pooled. Stored keys are unchanged.

**Cost.** Such a request needs upgraded gateways and clients.

**Tests.** `test_a_scalar_height_splits_no_ensemble` in `tests/cf/test_statistics_of_files.py`. `test_runs_with_and_without_a_scalar_height_are_joined` in `tests/cf/test_ordinary_files.py` is expected to fail without those options.
