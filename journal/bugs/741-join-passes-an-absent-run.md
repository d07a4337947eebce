# A join that names an absent run is called whole

**Status.** Fixed.

**Found by.** A model reviewing the judge.

**How it showed.** With `date=all`, a join was whole though nothing had one of its listed runs, or a
value of its second key. So was `model=a/b` where only one model had the scenario. The promise: an
answer is never silently incomplete (B5).

**Cause.** Only the values of the first joined key were looked for, and in the whole answer at once.

**Fix.** Each listed run, or else each listed value of every joined key, must be stored for each
listed value of the other keys. A request that gives its dates is still judged by those alone, so
that ERA5 needs no ERA5T.

**Cost.** None.

**Tests.** `tests/query/test_joins.py`.
