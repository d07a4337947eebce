# `ingest --follow` saves half steps of forecasts, and of two simulations

**Status.** Fixed. The fix of [209](209-follow-saves-half-a-step.md) caused it.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** A forecast died inside a step, and the next forecast began in the same pipe. The
half step was saved, and the command ended well. Two forecasts that wrote field by field in turn had
half steps saved too. With `--fields 2`, two simulations that died after one of two fields each were
both saved.

**Cause.** Another forecast's field counted as proof that a step was whole. `--fields` could mean
each simulation's step, or all together.

**Fix.** `--fields` counts all last steps together. When another forecast begins, the earlier one's step is saved only if it has that number. Otherwise it waits, and ends in the file.
At first a step as large as its forecast's earlier ones also passed, but step 0 often lacks the totals.

**Cost.** A pipe with several forecasts needs `--fields`.

**Tests.** The last five tests in `tests/cli/test_following.py`.
