# `ingest --follow` saves half a step

**Status.** Fixed.

**Found by.** Earlier fault tests, and a model testing simulations.

**How it showed.** A job that died in its first step, or in a later forecast's first, had that step
saved and announced. A forecast's last step was held back until the pipe closed.

**Cause.** A closed pipe was taken as a clean end unless the last step was smaller than earlier
ones. Each operational forecast was followed apart from the others.

**Fix.** The last step is saved only if it has the number of fields that `--fields` gives. Otherwise
it is kept in a file, and the command fails. Forecasts of one default name count as one simulation.

**Cost.** Every use of `--follow` needs `--fields` to end well. Two forecasts can no longer be
interleaved within a step in one pipe.

**Tests.** The last two tests in `tests/cli/test_following.py`.
