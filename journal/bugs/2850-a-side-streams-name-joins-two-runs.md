# 2850. A name like a side stream's joins two runs

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** One run was saved as `ctl`, and another as `ctl.side1`. Withdrawing `ctl` hid both.

**Cause.** The lake names its own further streams of `ctl` in that way, and took the writer's for one.

**Fix.** Such a name is refused for any run that the site has neither under it nor under `ctl`. The first fix refused it only at a site that had `ctl`. That let [2860](2860-publishing-opens-a-side-name.md) through, and stopped a job that had the name first.

**Cost.** A job that moves to a new site after a rescue must give `ctl`, or a new name. Runs that were saved so earlier stay joined, so select them by their keys.

**Tests.** `tests/cluster/writing/test_side_names.py`.
