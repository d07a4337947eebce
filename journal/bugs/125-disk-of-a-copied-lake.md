# A disk of a copied lake gave the copy's values

**Status.** Fixed from format 5 on. During the upgrade itself, a site's own disks note no era either.

**Found by.** A model testing the known weak points.

**How it showed.** A lake's disks were copied to make a test lake, and both saved other values for the same keys. A disk of the test lake was then accepted in the original, and 3 to 13 of 144 answers had its values.

**Cause.** A copy has the same labels. Only its eras differ, and a node learnt of an era only from the log, which three nodes keep at a time.

**Fix.** Every disk notes the latest era in which it serves, as the name of an empty file. Heartbeats bring it, and so does each append, so that no field reaches a disk before its era. A disk whose era the catalog never had, or that is ahead of a catalog just read, is refused. A heartbeat changes the note only if it names the one that the disk has, since a gateway's first heartbeat would otherwise overwrite the evidence. A gateway that starts judges all disks before it serves.

A copy that never ran in format 4 left no era on its disks. So a disk that notes none, where others do, is compared with their copies and with the stripes, and one difference refuses it. It is told an era only after that.

**What cannot be fixed.** With `copies: 1`, such a disk has nothing to be compared with. If its journal ends before the two lakes parted, it differs from a backup of the site's own disk only in values of which the site has no record. A disk that parted before the original's last rescue is also judged only by its journal.

**Cost.** One rename and sync on each node when a gateway begins an era, and two numbers in each append.

**Since then.** A site takes up format 5 only once every disk with fields notes an era. From then on, an enrolled disk without one needs a match with other disks or stripes, or the file `v1/vouched`.

**Tests.** `test_a_disk_of_a_copy_of_the_lake_is_refused` in `tests/cluster/failures/test_disk_identity.py`, and the test after it.
