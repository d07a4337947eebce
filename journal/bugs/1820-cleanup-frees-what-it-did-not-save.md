# 1820. `cleanup` frees what it did not save

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A copy was set aside while `cleanup --save FOLDER --free` wrote to a slow folder. It was deleted unsaved, with exit status 0.

**Cause.** The order to free named no folders.

**Fix.** The command asks the node for its folders before it saves, and frees only those. Listing them from the disk was ruled out, since one may be half written.

**Cost.** With `--free`, saving needs the node to answer first. A node of an older release refuses the order to free.

**Tests.** `tests/cluster/upkeep/test_saving_before_freeing.py`.
