# A resumed subscriber gets the backfills of one upload out of order

**Status.** Open.

**Found by** random histories, compared with [the reference model](../../checks/histories/README.md): seed 31339.

**How it showed.** A step had been saved at two sites and copied to a third, and had expired. One upload then brought it again with the day before. A resumed subscriber got the later day's backfill first.

**Cause.** Not traced.

**Fix.** None yet.

**Cost.** None.

**Tests.** `tests/simulations/test_open_histories.py`, as an expected failure.
