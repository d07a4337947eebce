# A deposition that the model empties gives wrong totals, unmarked

**Status.** Fixed. The fix of [753](753-respiration-refused-as-falling.md) caused it, and left the eastward fluxes.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** A running total of sulphate deposition was emptied each day. `daily-total` gave 24 and 0 for 24 and 24, marked whole (T11). The release refuses it. The other way round, the running total of an eastward flux of vapour was refused as falling.

**Cause.** `flux of` in `model/meaning.py` made balances of about a hundred depositions and emissions, which go one way.

**Fix.** Of those names, only the fluxes of carbon dioxide count as balances. Eastward and northward fluxes do too.

**Cost.** A deposition that a model counts negative is refused, as in the release.

**Tests.** `tests/reductions/test_changing_series.py`.
