# 2800. A test waited for a lucky placement

**Status.** Fixed.

**Found by.** The project's CI, after three full runs had passed.

**How it showed.** `test_a_copy_that_lacks_only_fields_does_not_displace_its_original` ended with an `IndexError` in its set-up. The lake had done nothing wrong.

**Cause.** The test of [1821](1821-copy-with-the-same-journal-displaces-its-original.md) needs a disk that gains a field and no journal entry. It uploaded new runs, 39 at most, until one of the third node's disks had done so.
Placement is random, and the disks that hold no log take turns to keep spare entries, so each upload wrote to the journals of 15 or more of the 24 disks. Sealing added entries after a few seconds. In one recorded run 3 of the 39 uploads would have done, which makes a miss about one run in 20.

**Fix.** The test makes the state. It saves twelve runs, stops the node of a disk that has a field and holds no log, copies that disk, and deletes the field's volume from the copy. It now also demands that the copy alone is refused. Before the fix of 1821 it loses a step in three runs of three.
More uploads would only have made the miss rarer. Appending to one volume would have fixed the disk, but a node that lags loses its volume.

**Cost.** The copy is made by hand, and is never one that lacks a shard.

**Tests.** That one. [Tests that failed by chance](../steady-tests.md#a-search-of-the-newest-tests) has the search for others like it.
