# 1953. `--follow` saves short steps

**Status.** Fixed. A variable that is lacking twice within three steps cannot be told from one that is written less often.

**Found by.** A model that compared the manual with the promises.

**How it showed.** With `--fields 2`, a step of one field is saved if another step follows it.

**Cause.** Only last steps are counted.

**Fix.** A step with fewer fields than `--fields` is held back if it lacks a variable that its two neighbours on each side have. A model with two intervals leaves the variable out of one of those too, so its steps pass.
Holding back every smaller step was not built. It would stop each model with daily means among hourly fields, and each forecast whose step 0 has no totals. Steps of 2, 1, 2, 1 and 2 fields are byte for byte those of such a model, so only a [declared schedule](../../docs/schedules.md) finds that loss.

**Cost.** A model's first smaller step waits for up to two more. A job so short that it has only one, as with 2, 1 and 2 fields, fails and leaves that step in a file.

**Tests.** The last two tests of `tests/cli/test_following.py`.
