# A disk of a copied lake gave the copy's values

**Status.** Fixed from format 4 on.

**Found by.** A model testing the known weak points.

**How it showed.** A lake's disks were copied to make a test lake, and both saved other values for the same keys. A disk of the test lake was then accepted in the original, and 3 to 13 of 144 answers had its values.

**Cause.** A copy has the same labels. Only its eras differ, and a node learnt of an era only from the log, which three nodes keep at a time.

**Fix.** Every disk notes the latest era in which it serves, as the name of an empty file. Heartbeats bring it, and so does each append, so that no field reaches a disk before its era. A disk whose era the catalog never had, or that is ahead of a catalog just read, is refused. A heartbeat changes the note only if it names the one that the disk has, since a gateway's first heartbeat would otherwise overwrite the evidence. A gateway that starts judges all disks before it serves.

**Cost.** One rename and sync on each node when a gateway begins an era, and two numbers in each append. A disk of a copy that never ran in format 4 is still judged only by its journal, and so is one that parted before the original's last rescue.

**Tests.** `test_a_disk_of_a_copy_of_the_lake_is_refused` in `tests/cluster/failures/test_disk_identity.py`.
