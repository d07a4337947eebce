# 1810. A refused copy of a disk displaces its original

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** When the original's node restarted, a stale copy took its place. With `copies: 1`, 24 of 96 fields were lost.

**Cause.** Only disks that answered at the same time were compared, so the copy passed for a disk that had moved.

**Fix.** A disk is a copy if its journal ends before the original's last did. The catalog records where a refused copy's journal ends, so that this outlasts a restart. A mark on the copy was ruled out, since a refused disk is left untouched. That still let a copy pass if no running gateway had heard the original, which the fix of [1821](1821-copy-with-the-same-journal-displaces-its-original.md) closes.

**Cost.** A new field in format 6. A disk that is both restored and moved waits until its old node has another disk or leaves the config.

**Tests.** `a_copy_stays_refused_through_a_restart_of_the_originals`, the scene after it, and `a_stale_copy_is_refused_by_a_gateway_that_never_heard_the_original`, in `tests/simulation/disk_scenes.py`.
