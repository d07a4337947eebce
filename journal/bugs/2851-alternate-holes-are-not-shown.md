# 2851. A card shows none of many alternate holes

**Status.** Open.

**Found by.** A model testing the clients and connectors.

**How it showed.** A daily run lacked every second day for twelve days. Requests listed six absent days, but its card and `ls` had no gap, and the plot's line crossed them under its mark of a partial answer.

**Cause.** A leap counts as a gap only if it is unusual beside its three neighbours.

**Fix.** None has been tried. Asking the inferred schedule about every leap would also show an intended change of interval as hundreds of gaps.

**Cost.** None.

**Tests.** `tests/cluster/reading/test_listed_gaps.py` is expected to fail.
