# 2024. Members view hides lacking level

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** A member lacks a level that the others have. `extract` with `number=2, levelist=all` is refused, but the view of `number=2` and `keys(whole=True)` are called whole, with a level too few.

**Cause.** By reading: `gateway/reading/planning/selection.py`, `Selection` calls `with_siblings`, which does not read a listing's left-out `levelist` as `all`.

**Fix.** None has been tried.

**Tests.** `test_a_member_s_view_lists_a_lacking_level` in `tests/query/test_what_is_named_is_due.py` is expected to fail.
