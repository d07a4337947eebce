# 1520. A withdrawal after a reinstatement is not told during maintenance

**Status.** Fixed.

**Found by.** Random histories with `--mirrors --maintenance`, seed 231306, and variations of it.

**How it showed.** A site in maintenance had the same bytes as another. They were withdrawn, reinstated, and then hidden again. A subscriber did not hear of one of the two withdrawals.

**Cause.** There were two. A withdrawal at one site stood only for the next change in the closed site's log, which was then the first withdrawal. And a returning site took one site's orders all at once, and applied a correction before the orders that it had followed.

**Fix.** A withdrawal stands for any later change of that version with the same cause. A returning site takes orders of different kinds one after the other.

**Tests.** `tests/simulations/test_rivals_in_maintenance.py`.
