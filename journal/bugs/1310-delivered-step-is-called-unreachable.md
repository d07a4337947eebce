# 1310. A delivered step is also listed as unreachable during maintenance

**Status.** Fixed.

**Found by.** Random histories with `--mirrors --maintenance`, seeds 162693 and 163709.

**How it showed.** A step at two sites was replaced by a higher attempt or partly withdrawn, and one of the sites went into maintenance. `all` delivered the right fields, but also listed them as `unreachable`. So an answer was refused, or called partial, without need.

**Cause.** A note of rival bytes names a whole step, and is cleared some time after the rivalry ends. It was never cleared while the closed site had any field of that step, since its bytes could not be compared.

**Fix.** Each answer checks the note against the account. It counts only if the account has another version of a delivered field, which neither site has found to be equal. Clearing notes at the closing would have missed the rivals that are withdrawn later.

**Tests.** `tests/simulations/test_rivals_in_maintenance.py`.
