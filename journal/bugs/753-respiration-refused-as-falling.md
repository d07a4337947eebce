# A running total of respiration is refused as falling

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** ECMWF counts fluxes downwards, so the ecosystem respiration `aco2rec` of CAMS is negative, and its running total falls at every step. `daily-total` was refused, with the advice that the model may have emptied it. The manual refuses only rain and the like, and lets balances fall (T11). The release does the same.

**Cause.** `_meaning` in `model/meaning.py` takes every total for one that cannot fall, unless its name has a word of `_TWO_WAYS`. `respiration` is none, and nor is `downdraught`.

**Fix.** Respiration, primary production, uptake, downdraughts and the fluxes of gases count as balances. Letting every total fall that is not known to be rain was rejected, since an unknown total that the model empties would then give wrong sums unmarked.

**Cost.** A total that is negative by some other convention is still refused.

**Tests.** `tests/reductions/test_changing_series.py`.
