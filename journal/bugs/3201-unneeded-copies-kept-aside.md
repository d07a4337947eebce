# 3201. Fields that were written in vain are kept aside

**Status.** Fixed, for both causes that were found.

**Found by.** A model measuring a site's use of disk.

**How it showed.** With no fault, 14 nodes took 470 MB in 192 streams and sealed them. In two runs, 17 and 19% of that stayed aside for three days as `unnamed`. That would fill a flash tier.
Five runs of that shape with real processes did not repeat it, though one was starved of processors. So which of the causes below made those figures is not known.

**Cause.** An upload frees what it wrote and no record names. Whatever it misses is set aside once the volume closes. It missed fields in two ways, and the simulator shows each.

- It waited only 2 s for a lagging copy. Such a copy is the very reason why the fields went to another volume, and a busy disk wrote them after that.
- Fields counted as named once a commit was proposed, even if the catalog turned it down. That happens when a client leaves a slow gateway, and both tries reach their commits.

**Fix.** Each copy is released once its own appends have ended, however long they may take. A commit that is turned down no longer names its fields. One that gets no answer still does.

Recording the unwanted addresses in the volume's `Close` would need no waiting. But it would keep up to 200,000 of them in the catalog for each refused upload.

**Cost.** A volume with a lagging copy closes only when that copy has answered, or its disk counts as down.

**Tests.** `what_a_busy_disk_wrote_in_vain_is_not_kept_aside` and `the_loser_of_two_equal_uploads_is_not_kept_aside` in `tests/simulation/freeing_scenes.py`.
