# `ingest --follow` saves half steps of forecasts, and of two simulations

**Status.** Fixed. The fix of [209](209-follow-saves-half-a-step.md) caused it.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** A forecast died inside a step, and the next forecast began in the same pipe. The
half step was saved, and the command ended well. Two forecasts that wrote field by field in turn had
half steps saved too. With `--fields 2`, two simulations that died after one of two fields each were
both saved.

**Cause.** Another forecast's field counted as proof that a step was whole. `--fields` could mean
each simulation's step, or all together.

**Fix.** `--fields` counts all last steps together. When another forecast begins, the earlier one's
step is saved if it has that number. Where no number applies, it must be as large as any step of its
forecast. Otherwise it waits, and ends in the file.

**Cost.** Forecasts of a single step need `--fields`. Without it, a forecast that dies just as its
step has reached the size of its earlier ones is taken as whole.

**Tests.** The last four tests in `tests/cli/test_following.py`.
