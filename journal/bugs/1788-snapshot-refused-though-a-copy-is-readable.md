# A snapshot is refused though a copy is readable

**Status.** Fixed for copies that the snapshot had. Open for those that were made later.

**Found by.** A model that read the manual's limits against the promises.

**How it showed.** A run was at two sites. One copy expired or was released, and a request with an earlier snapshot was refused, though it could have been answered whole.

**Cause.** Each site listed what it had lost since the snapshot, and any such entry refused the answer.

**Fix.** A site also tells the moments, and its entries are dropped if other series of the answer deliver them all.
A later copy is in no site's snapshot. To read it, the entry gateway would have to ask for single versions outside the snapshot, which no call does yet. The request is refused, and never answered wrongly.

**Cost.** None for requests without a snapshot.

**Tests.** `a_snapshot_is_read_from_its_other_copy_after_an` in `tests/simulation/copied_run_scenes.py`. `test_a_snapshot_outlasts_a_later_move` in `tests/cluster/reading/test_snapshots.py` is expected to fail.
