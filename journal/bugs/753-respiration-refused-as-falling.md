# A running total of respiration is refused as falling

**Status.** Open.

**Found by.** A model testing the clients and connectors.

**How it showed.** ECMWF counts fluxes downwards, so the ecosystem respiration `aco2rec` of CAMS is negative, and its running total falls at every step. `daily-total` was refused, with the advice that the model may have emptied it. The manual refuses only rain and the like, and lets balances fall (T11). The release does the same.

**Cause.** `_meaning` in `model/meaning.py` takes every total for one that cannot fall, unless its name has a word of `_TWO_WAYS`. `respiration` is none, and nor is `downdraught`.

**Fix.** None yet. Take a total to be never negative only if its name is in `_ONE_WAY`.

**Tests.** `tests/reductions/test_open_statistics.py`, as an expected failure.
