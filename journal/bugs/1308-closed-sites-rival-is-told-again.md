# 1308. A closed site's hidden rival is told again

**Status.** Fixed.

**Found by.** Random histories with `--mirrors --maintenance`, seed 162766.

**How it showed.** A higher attempt hid two rivals, one of them at a site in maintenance. A subscriber later heard of a version twice.

**Cause.** One attempt's withdrawal stands only for the same bytes. But the subscriber went on as if it stood for the rival too.

**Fix.** It waits at that step, as at any that replaces a version which only the closed site has.

**Tests.** `tests/simulations/test_causes_of_withdrawals.py`.
