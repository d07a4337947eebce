# 1818. Four holders of the log that fail together stop a site

**Status.** Open.

**Found by.** A model that weighed [the cost of the holders](../log-holders.md#what-it-costs).

**How it showed.** With four of the five holders down, a site takes no change, though three nodes answer. With five down, it serves no read. No data is lost.

**Cause.** The entry that names new holders must itself reach two of the old ones.

**Fix.** None keeps the first promise. A site whose store may have been restored believes it once so many holders vouch for it that the rest are no quorum. If one holder could name new ones, four that were merely cut off would later vouch for a restored store that lacks all that followed. To be safe, every start would have to wait for all five, which is the far commoner stop that the holders were brought in to end. More holders would only move the limit, at a sync for each.
The site goes on once a holder returns, starts empty or leaves the config, and the error names them.

**Cost.** None so far.

**Tests.** `tests/cluster/failures/test_losing_holders.py`, which is expected to fail.
