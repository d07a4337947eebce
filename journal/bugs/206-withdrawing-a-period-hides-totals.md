# 206. Withdrawing one period hides totals that it does not name

**Status:** fixed.

**Found by** a model testing simulations.

**How it showed.** `withdraw` with `timespan=6h` or `step=18-24` also hid totals from the start of the forecast, which `keys` does not list for that selector (M9).

**Cause.** The index matches such totals for any timespan, and leaves the choice of steps to the judge of answers. Changes never made that choice.

**Fix.** Both now use one function, `leads_of_part`. It also holds for `extend`, `reinstate`, `copy` and `declare`.

**Cost.** None.

**Tests.** `tests/cluster/simulations/test_amending.py`.
