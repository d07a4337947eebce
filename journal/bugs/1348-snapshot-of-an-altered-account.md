# 1348. A snapshot names an account that has changed

**Status.** Fixed.

**Found by.** Random histories with maintenance, seeds 200813 and 200871.

**How it showed.** A higher attempt saved a step that a site in maintenance had withdrawn. A request as of a new snapshot then got `Conflict`.

**Cause.** An account counted as changed only if subscribers would hear of it. They hear nothing when a withdrawn field is superseded, so the snapshot still had the site as it was when it closed.

**Fix.** Any hiding changes the account.

**Tests.** `tests/simulations/test_taking_over.py`.
