# 1343. A returning site applies changes out of order

**Status.** Fixed. Bugs 1344 and 1346 had the same cause.

**Found by.** Random histories with maintenance, seeds 200136, 200148, 200344 and 200350.

**How it showed.** After a site's maintenance, a subscriber never heard of a reinstatement that a restart had followed, or heard a withdrawal twice.

**Cause.** The site took all its news at once: attempts by their numbers, and then orders. So it hid fields for other causes than the other sites had, and than its account had foretold.

**Fix.** The site and its account take the facts in the order of their stamps. News that comes in several calls is cut at one stamp for all sites.

**Cost.** One entry of the returning site's log for each change of attempt or site among those facts.

**Tests.** `tests/simulations/test_returning.py`.
