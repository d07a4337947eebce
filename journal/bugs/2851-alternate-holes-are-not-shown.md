# 2851. A card shows none of many alternate holes

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** A daily run lacked every second day for twelve days. Requests listed six absent days, but its card and `ls` had no gap, and the plot's line crossed them under its mark of a partial answer.

**Cause.** A leap counts as a gap only if it is unusual beside its three neighbours.

**Fix.** A leap is also unusual if the run has a shorter one somewhere before it and somewhere after it. It is then a gap if the schedule has a step in it. Asking the schedule about every leap was not built, since it would show a lasting change of interval as hundreds of gaps.

**Cost.** Alternate holes that last to either end of the run look like such a change, and only requests list them.

**Tests.** `tests/cluster/reading/test_listed_gaps.py`, and `test_no_line_crosses_alternate_holes` in `tests/frontends/test_page_tells_all.py`.
