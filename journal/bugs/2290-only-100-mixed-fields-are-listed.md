# 2290. Only 100 mixed fields of a site are listed

**Status.** Open.

**Found by.** A model reading the manual's limits.

**How it showed.** A partial answer delivers 120 `mixed` fields and lists 100 of them, so the other 20 look sound.

**Cause.** `note_mixed` in `gateway/reading/planning/history.py` makes an entry for each field, and so stops at `MOST_LISTED`.

**Fix.** None has been tried. A site could send packed moments, as it does for fields that have gone.

**Tests.** `test_every_mixed_field_is_listed` in `tests/query/test_what_is_named_is_due.py` is expected to fail.
