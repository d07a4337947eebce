# A resumed subscriber gets the backfills of one upload out of order

**Status.** Fixed.

**Found by** random histories, compared with [the reference model](../../checks/histories/README.md): seed 31339.

**How it showed.** A step had been saved at two sites and copied to a third, and had expired. One upload then brought it again with the day before. A resumed subscriber got the later day's backfill first.

**Cause.** Not traced on that seed, whose calls no longer exist. The merge could bring any change forward past earlier ones of its log, when another log waited for it.

**Fix.** A log that is waited for goes on in its own order. Only a withdrawal, or a version that is gone and passes no earlier step, is brought forward. See [telling by identity](../telling-by-identity.md).

**Cost.** None.

**Tests.** `tests/gateway/test_events_against_a_model.py` checks the order of each site's readable steps, and so does the reference model.
