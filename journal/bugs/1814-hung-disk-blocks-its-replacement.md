# 1814. A disk that hangs at a node's start blocks its replacement

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** A minute after the replacement, the new disk was still down as being opened.

**Cause.** The node waited for the old disk without looking at the folder again.

**Fix.** It looks each second, and opens whichever disk is there.

**Cost.** None.

**Tests.** `test_a_disk_that_hangs_while_it_is_opened_gives_way_to_a_new_one` in `tests/node/test_hung_disks.py`.
