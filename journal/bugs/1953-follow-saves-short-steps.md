# 1953. `--follow` saves short steps

**Status.** Open.

**Found by.** A model that compared the manual with the promises.

**How it showed.** With `--fields 2`, a step of one field is saved if another step follows it.

**Cause.** Only last steps are counted.

**Fix.** None is possible without refusing sound output. Steps of 2, 1 and 2 fields are byte for byte those of a model that writes one variable at every second step, and `--fields` is the count of the last step. Holding back every smaller step would stop each model with daily means among hourly fields, and each forecast whose step 0 has no totals. A [declared schedule](../../docs/schedules.md) names the missing field.

**Cost.** None so far.

**Tests.** `test_follow_saves_no_step_with_fewer_fields_than_it_was_told` in `tests/client/test_open_bugs_of_one_site.py` is expected to fail.
