# 1818. Four holders of the log that fail together stop a site

**Status.** Open.

**Found by.** A model that weighed [the cost of the holders](../log-holders.md#what-it-costs).

**How it showed.** With four of the five holders down, a site takes no change, though three nodes answer. With five down, it serves no read. No data is lost.

**Cause.** The entry that names new holders must itself reach two of the old ones.

**Fix.** None has been tried. The site goes on once a holder returns, starts empty or leaves the config.

**Cost.** None so far.

**Tests.** `tests/cluster/failures/test_losing_holders.py`, which is expected to fail.
