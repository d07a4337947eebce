# 2022. Gregorian by name is absent

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** A run saved with `calendar=proleptic_gregorian`, the name that its series give, is reported `absent` to a request with that key. So no value of `calendar` picks the Gregorian runs from several.

**Cause.** By reading: `query/match/index.py`, `_clause` looks the value up, though Gregorian fields are stored without the key.

**Fix.** None has been tried.

**Tests.** `test_a_gregorian_run_is_found_by_its_calendar` in `tests/query/test_what_is_named_is_due.py` is expected to fail.
