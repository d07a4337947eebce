# The listing counts a step once for each period

**Status.** Fixed.

**Found by** a model testing the release.

**How it showed.** GFS's rain has 16 steps, of which 14 have two periods. The card and `ls` said 30.

**Cause.** The steps of variables that differ only in soft keys were added up, which is right only if one follows the other.

**Fix.** Their distinct times are counted.

**Tests.** `tests/frontends/test_page_gaps.py`.
