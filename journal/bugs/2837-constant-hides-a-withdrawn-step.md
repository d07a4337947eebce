# 2837. A constant makes a withdrawn first step look whole

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests against the promises.

**How it showed.** A run's first step had a constant beside its variables, and those were withdrawn. `param=all` for that date gave only the constant, as a whole answer.

**Cause.** The date now lay before the run's span. What a run once had there was listed only to explain an empty answer, and the constant kept the answer from being empty.

**Fix.** It is also listed if the answer has only constants of that run. Only series that still have steps count, so a request for the date of a run's constants is whole as before. The first fix asked this of the whole answer. Then another run's series hid the gap, and a run of one step made another run's expired steps due.

**Cost.** None.

**Tests.** `tests/cluster/reading/test_constants.py`.
