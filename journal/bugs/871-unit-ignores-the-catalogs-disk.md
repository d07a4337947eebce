# A gateway does not wait for its catalog's disk

**Status.** Fixed.

**How it showed.** A gateway with a folder of its own could start before the disk of its SQLite catalog was mounted. And by the manual's advice on `fstab`, one dead disk would have kept a machine from booting.

**Cause.** A unit named only its process's folder.

**Fix.** A gateway's unit names the catalog's file too. The manual says to mount with `nofail`, and to deploy after a failed mount, since systemd does not try such a unit again. None of this was run under a real systemd.

**Tests.** `test_a_gateway_waits_for_the_disk_of_its_catalog` in `tests/security/test_federation.py`.
