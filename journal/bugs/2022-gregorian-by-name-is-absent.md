# 2022. Gregorian by name is absent

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A run saved with `calendar=proleptic_gregorian`, the name that its series give, is reported `absent` to a request with that key. So no value of `calendar` picks the Gregorian runs from several.

**Cause.** `query/match/index.py`, `_clause` looks the value up, though Gregorian fields are stored without the key.

**Fix.** A variable without the key meets `calendar=proleptic_gregorian`, in the index and in the judge.

**Cost.** None.

**Tests.** `test_a_gregorian_run_is_found_by_its_calendar` in `tests/query/test_what_is_named_is_due.py`.
