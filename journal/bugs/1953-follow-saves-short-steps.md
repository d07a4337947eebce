# 1953. `--follow` saves short steps

**Status.** Open.

**Found by.** A model that compared the manual with the promises.

**How it showed.** With `--fields 2`, a step of one field is saved if another step follows it.

**Cause.** Only last steps are counted.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_follow_saves_no_step_with_fewer_fields_than_it_was_told` in `tests/client/test_open_bugs_of_one_site.py` is expected to fail.
