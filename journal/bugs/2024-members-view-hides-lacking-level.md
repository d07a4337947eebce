# 2024. Members view hides lacking level

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A member lacks a level that the others have. `extract` with `number=2, levelist=all` is refused, but the view of `number=2` and `keys(whole=True)` are called whole, with a level too few.

**Cause.** `gateway/reading/planning/selection.py`, `Selection` calls `with_siblings`, which does not read a listing's left-out `levelist` as `all`.

**Fix.** `with_all_for` turns a listing into the extraction that it stands for, before joins and siblings are looked at.

**Cost.** A site reads the keys of a listing's variables once more.

**Tests.** `test_a_member_s_view_lists_a_lacking_level` in `tests/query/test_what_is_named_is_due.py`.
