# 1345. A closed site's equal bytes count as a rival

**Status.** Open.

**Found by.** Random histories with `--mirrors --maintenance`, seed 200137.

**How it showed.** `withdraw(site=)` was not refused, though the only other version had the same bytes. That one lay at a site in maintenance. `reinstate` undoes the call.

**Cause.** Bytes that cannot be compared count as different, as those of a lost field do.

**Fix.** None yet.

**Tests.** `python -m checks.histories --seeds 200137:200138 --mirrors --maintenance` shows it.
