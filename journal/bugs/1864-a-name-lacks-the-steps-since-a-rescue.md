# 1864. A run's name lacks the steps since a rescue

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** `source=NAME` with `date=all` gave three of six steps as whole.

**Cause.** After a rescue, a run goes on as the simulation `NAME.side1`, and `source` was compared only with that.

**Fix.** `source` also names the simulations that continue it.

**Cost.** None.

**Tests.** `tests/cluster/failures/test_writing_after_a_rescue.py`.
