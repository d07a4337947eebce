# 2836. A partial answer's snapshot comes back whole

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests against the promises. A model testing the core had seen it once.

**How it showed.** A restart superseded one variable's step 0, so `param=all` for that step was partial. After the run had saved one more step, the same request with `as_of` was whole.

**Cause.** A snapshot's schedule was drawn again from the steps that were not superseded, though the recorded one counts those too. So the variable seemed never to have had a step 0.

**Fix.** Where a run has only gone on since the snapshot, its schedule keeps the recorded steps. A lone forecast keeps them up to the last that the site had saved then. Two earlier fixes cut them at the last step that was not superseded, first for every run and then for a lone forecast. Both lost superseded last steps.

**Cost.** None.

**Tests.** `test_a_superseded_first_step_stays_missing_when_the_forecast_goes_on` and the two tests after it, in `tests/cluster/reading/test_snapshots.py`.
