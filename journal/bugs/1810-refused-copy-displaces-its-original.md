# 1810. A refused copy of a disk displaces its original

**Status.** Fixed. Open: a gateway that never heard the original takes the copy, and then refuses the original.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** When the original's node restarted, a stale copy took its place. With `copies: 1`, 24 of 96 fields were lost.

**Cause.** Only disks that answered at the same time were compared, so the copy passed for a disk that had moved.

**Fix.** A disk is a copy if its journal ends before the original's last did. The catalog records where a refused copy's journal ends, so that this outlasts a restart. A mark on the copy was ruled out, since a refused disk is left untouched. If no running gateway has ever heard the original, a copy that is not recorded still passes for a move.

**Cost.** A new field in format 6. A disk that is both restored and moved waits until its old node has another disk or leaves the config.

**Tests.** `a_copy_stays_refused_through_a_restart_of_the_originals` and the scene after it, in `tests/simulation/disk_scenes.py`.
`a_stale_copy_of_a_disk_is_refused_by_a_gateway_that_never_heard_the_original` in `tests/simulation/open_upkeep_scenes.py` is expected to fail.
