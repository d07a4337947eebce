# 315. Keys that collide or split, and a stale end of a period

**Status:** the stale end is fixed. The two refusals are open. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by** a model reading the journal's open leads.

**How it showed.** Without MARS keys, an analysis and step 0 get one key, and the second is refused. A series splits if its centre changes the generating process. A total over steps 48 to 72 whose date was moved a day on keeps its old period.
The same keys on a second grid are saved, and a request that worked is then refused until it names a grid.

**Cause.** A key must follow from one message alone. ecCodes leaves a period's stated end as it was when the date is set, and real files state ends that differ from their steps. The grid may change along a series, so it is part of the key.

**Fix.** A message whose stated end contradicts its steps is refused until its writer says which holds: see [doubtful input](../doubtful-input.md).
The other two give no wrong answer, and each error names its cure. A `Conflict` for a second grid would stop models that write two grids side by side, and could not hold across a cut.
A key for analyses would split every series of them that is still growing, and every forecast whose step 0 is coded as one.

**Cost.** Files with such ends need `--set endoffset=`.

**Tests.** `tests/grib/test_times.py`. `tests/client/test_open_doubts.py` tests the two refusals and their cures.
`test_a_second_grid_breaks_no_request_that_worked` and `test_an_analysis_and_step_0_are_both_saved` in `tests/client/test_open_bugs_of_one_site.py` are expected to fail.
