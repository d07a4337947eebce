# 2290. Only 100 mixed fields of a site are listed

**Status.** Fixed.

**Found by.** A model reading the manual's limits.

**How it showed.** A partial answer delivers 120 `mixed` fields and lists 100 of them, so the other 20 look sound.

**Cause.** `note_mixed` in `gateway/reading/planning/history.py` makes an entry for each field, and so stops at `MOST_LISTED`.

**Fix.** A site lists them as ranges of times, and joins entries that differ in one key.

**Cost.** None.

**Tests.** `test_every_mixed_field_is_listed` in `tests/query/test_what_is_named_is_due.py`.
