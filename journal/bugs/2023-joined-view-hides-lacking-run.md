# 2023. Joined view hides lacking run

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** Two models have a historical run, and one lacks the scenario. `extract` of the join with `model=all` is refused. The lazy view and `keys(whole=True)`, in which a left-out key means `all`, call the same join whole. The view has `partial=false`, and its mean over `model` silently changes from two models to one where the scenario begins.

**Cause.** `query/completeness/verdict.py`, `judge` calls `unjoined` before `_with_all_for_left_out`, so it does not tell the models apart.

**Fix.** `with_all_for` turns a listing into the extraction that it stands for, before joins and siblings are looked at.

**Cost.** A site reads the keys of a listing's variables once more.

**Tests.** `test_a_joined_view_lists_a_lacking_run` in `tests/query/test_what_is_named_is_due.py`.
