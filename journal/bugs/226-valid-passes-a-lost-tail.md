# 226. By `valid`, a forecast that stops short is whole

**Status:** fixed, as far as a lake can know.

**Found by** a model that reproduced the known issues.

**How it showed.** The newest forecast stopped at step 6 of a declared 48. `step=all` was refused, but a request by `valid` was whole, since an older forecast covered the time.
A run that declared nothing, and lost its steps evenly from its start, is whole too.

**Cause.** By `valid`, only steps before the run's last live one were due where runs overlap.

**Fix.** The declared steps of a forecast that has begun are due by `valid`, in open and closed windows alike.
The second case cannot be fixed: such a run sends the same bytes as one that was meant to be sparser. A declared schedule tells them apart.
An answer for an undeclared run now names the keys that were `inferred`. See [What is due in any order](../due-in-any-order.md).

**Why the lake cannot know.** A daily run sends its midnights. A 6-hourly run whose other uploads all failed makes the very same calls with the very same bytes, since no GRIB key gives the interval of an instant's output.
Any rule gives both one verdict, and to refuse it would refuse `time=all` for every run that declares nothing, at any spacing.
The case is confined to steps that never arrived: once one step of the finer spacing has been saved, it makes the others due, even after it has expired.

**Cost.** A request by `valid` is refused while a forecast with declared steps is still being written, as `step=all` is.

**Tests.** `tests/query/test_one_judge.py` and `tests/cluster/reading/test_inferred_mark.py`.
