# In CoverageJSON, a step 0 splits a series of equal periods in two

**Status.** Fixed. The fix of [657](657-coveragejson-mixes-periods.md) caused it, and was never released.

**Found by.** A model testing the fixes to the front ends.

**How it showed.** A forecast had hourly gusts for the steps 0, 0-1, 1-2 and so on. EDR and Polytope
gave `10fg_fs` with the first two values and `10fg_1h` with the rest, and no `10fg`. The last release
gives one `10fg`, and so does a request without step 0.

**Cause.** A run's first period has `timespan=fs`. The client joins it to the later ones only if no
step 0 shares that key. Every `timespan` that varied went into the name.

**Fix.** It goes into the name if the periods differ in length, or share a time. Step 0 has no length.

**Cost.** None.

**Tests.** `tests/frontends/test_awkward_holdings.py`.
