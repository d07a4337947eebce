# 2850. A name like a side stream's joins two runs

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** One run was saved as `ctl`, and another as `ctl.side1`. Withdrawing `ctl` hid both.

**Cause.** The lake names its own further streams of `ctl` in that way, and took the writer's for one.

**Fix.** Such a name is refused for any run that `ctl` does not have. Refusing all such names would stop a job that goes on under the name that a rescue gave it.

**Cost.** Runs that were saved so stay joined. Select them by their keys.

**Tests.** `tests/cluster/writing/test_side_names.py`.
