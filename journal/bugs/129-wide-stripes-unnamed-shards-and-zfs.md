# One machine could hold too much of a wide stripe, and two other leads

**Status.** Two are fixed. The third is a limit.

**Found by.** Models reviewing the storage code.

**How it showed.** A site of six nodes sealed as 4+2, and was then told that three of them share a machine. Status showed nothing, though that machine's loss would take every field. ZFS with `sync=disabled` passed as fit, by reading. And no read or repair uses shards that the catalog does not name.

**Cause.** Repair spreads a stripe only if the site has a domain for each shard, and nothing else looked. No mount option shows ZFS's setting.

**Fix.** A stripe that one domain could lose counts as a missing copy, and is sealed again with the site's code unless the site is full. On ZFS, a process asks the `zfs` command at its start. That was tested with a stand-in for the command, not on ZFS, and without the command the setting stays unseen. Refusing ZFS then would stop every sound site that runs in a container on it. The kernel's counters of log commits might tell, but could not be tried.

Shards that no catalog names are still not adopted. They come of a seal that was never recorded, or of a stripe that was replaced, and then the fields' recorded copies or shards were complete. So they matter only after more losses than the site promises to bear. They are kept until those fields are whole, and `rescue` finds stripes whose entries were lost.

**Cost.** A site that grows from one domain to two or three seals its stripes again as 1+2, which can double their size.

**Since then.** ZFS that cannot be asked, or whose command fails, is refused unless the setting `zfs_syncs` vouches for it.

**Tests.** `test_a_stripe_that_is_too_wide_for_the_machines_is_sealed_again` in `tests/gateway/sealing/test_on_a_cluster.py`, and the two tests of ZFS in `tests/node/test_file_systems.py`.
