# 1821. A copy with the same journal displaces its original

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** A disk that holds no log was copied, and took one more step. The copy appeared in a new node while the node of the original rebooted. The original was then refused, and with `copies: 1` the step was `lost`. Its bytes stay on the refused disk.

**Cause.** `_is_known_copy` in `membership/recognition.py` compares only where the journals end, but such a disk gains fields without a new entry.

**Fix.** While its last place is silent, a disk that turns up elsewhere is compared with the catalog, and is used only if it has every field and shard that is placed on it. A copy that has them all loses nothing by serving.
That alone refused a dead machine's disk whenever a write had come in between. So if the gateway heard the disk in its old place, and its journal is no shorter now, a field also counts as there if another disk that is up has it. At worst a copy then displaces an original that has nothing of its own.
Comparing the digest of volumes or the bytes in use would not do, since they may change after the last heartbeat. A count of writes would have to be logged with every step. Refusing every such move would keep a dead machine's disks out of use.

**Cost.** A few calls for each unsealed volume, before such a disk serves. If a moved disk missed writes and every gateway has restarted since, it waits until its old place answers or leaves the config.

**Tests.** `test_a_copy_that_lacks_only_fields_does_not_displace_its_original` in `tests/cluster/failures/test_disks_that_are_away.py`, and the scenes of a dead node's disk in `tests/simulation/disk_scenes.py`.
