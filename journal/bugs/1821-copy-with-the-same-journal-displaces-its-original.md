# 1821. A copy with the same journal displaces its original

**Status.** Open.

**Found by.** A model testing the storage core.

**How it showed.** A disk that holds no log was copied, and took one more step. The copy appeared in a new node while the node of the original rebooted. The original was then refused, and with `copies: 1` the step was `lost`. Its bytes stay on the refused disk.

**Cause.** `_is_known_copy` in `membership/recognition.py` compares only where the journals end, but such a disk gains fields without a new entry.

**Fix.** None has been tried. Comparing the digest of volumes or the bytes in use is not enough: they may change after the last heartbeat, so a disk that really moved would be recorded as a copy. It needs a count of the disk's writes that only grows.

**Cost.** None yet.

**Tests.** `test_a_copy_that_lacks_only_fields_does_not_displace_its_original` in `tests/cluster/failures/test_disks_that_are_away.py` is expected to fail.
