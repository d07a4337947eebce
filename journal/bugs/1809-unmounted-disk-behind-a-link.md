# 1809. An unmounted disk behind a link passes for a new one

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** `/etc/fstab` listed the disks under a symbolic link. Nodes saved a step in the bare folders, and the mounts then hid it.

**Cause.** The node resolved its folder, but not the mount points. It did not read an escaped space in one either.

**Fix.** It reads both as `mount` does.

**Cost.** None.

**Tests.** `test_a_mount_point_is_recognised_however_fstab_spells_it` in `tests/node/test_file_systems.py`.
