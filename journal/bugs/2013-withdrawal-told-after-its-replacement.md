# 2013. Withdrawal told after its replacement

**Status.** Fixed.

**Found by.** A model testing the rules across sites.

**How it showed.** An operational forecast is saved under its own name. One correction leaves that name out, and the next gives it again. A subscriber by keys hears the new version first and `withdrawn` last, so it drops a readable field. Any run whose own name begins with its default name and `_` does the same.

**Cause.** By reading: `gateway/following/sources.py`, `merged_as`, takes every name of that form for a forecast that stands alone, so the two logs of one run are not merged.

**Fix.** A correction now takes the name of the field that it replaces, so both are in one log. And only a name that ends with a start is taken for a forecast's.

**Tests.** `test_a_withdrawal_is_told_before_its_replacement` in `tests/cluster/simulations/test_events_of_one_site.py`.
