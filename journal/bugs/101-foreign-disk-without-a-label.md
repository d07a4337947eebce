# Another lake's disk of version 0.1 was accepted, and its fields deleted

**Status.** Fixed.

**Found by.** A test of stored lakes that failed now and then, and a model that made it repeat.

**How it showed.** A site that had sealed took an unlabelled disk of another lake. Within 10 s the disk's fields were deleted as copies that a stripe had replaced.

**Cause.** A disk without a label passed unless something spoke against it. What could were other nodes' copies of the same volumes, and sealing removes those.

**Fix.** Once any disk or the catalog has a label, a disk with volumes needs proof: a journal of this catalog, fields that equal a labelled disk's, or fields and shards that equal what the catalog's stripes hold. One difference refuses it. Refusing every disk that has no copy to compare with would have been simpler, but would refuse a site's own node that was away during the upgrade.

At first a site with `copies: 1` took any disk that held every live address of a volume. A lake that was fed alike passed that test. So this now counts only for a volume that no labelled disk ever had, and otherwise the refusal names a file by which the operator can vouch for the disk. The comparison takes a sample of 8 volumes, or 512 if the journal is of another catalog.

**What cannot be fixed.** A node has had no labelled disk yet, its journal is empty, and no other disk or stripe has any of its addresses. Version 0.1 wrote the lake's name on no disk, and no digest in the catalog. So another lake's disk with the same addresses gives just the evidence that the site's own would, and refusing one would refuse every such upgrade.

**Cost.** A site's own unlabelled disk is refused while the other holders of its volumes are down, if all its fields have expired, or if it is a backup from version 0.1 of the only copy. The message says what to do.

**Since then.** A disk with fields and nothing to compare with is refused until the operator creates `v1/vouched` on it. The rule for a volume's only holder is gone. An upgrade from 0.1 with one copy on several nodes may thus need that file on some disks.

**Tests.** `tests/cluster/failures/test_disk_identity.py` and `tests/membership/test_belonging.py`.
