# Another lake's disk of version 0.1 was accepted, and its fields deleted

**Status.** Fixed, but for a site that has nothing to compare with.

**Found by.** A test of stored lakes that failed now and then, and a model that made it repeat.

**How it showed.** A site that had sealed took an unlabelled disk of another lake. Within 10 s the disk's fields were deleted as copies that a stripe had replaced.

**Cause.** A disk without a label passed unless something spoke against it. What could were other nodes' copies of the same volumes, and sealing removes those.

**Fix.** Once any disk or the catalog has a label, a disk with volumes needs proof: a journal of this catalog, fields that equal a labelled disk's, or fields and shards that equal what the catalog's stripes hold. One difference refuses it. Refusing every disk that has no copy to compare with would have been simpler, but would refuse a site's own node that was away during the upgrade.

The exception is a disk that holds every live address of some volume of which no labelled disk can have a copy, as with `copies: 1`. The catalog keeps no digests, so there a disk with an empty journal from a lake that was fed alike can still pass, and refusing it would refuse the only copy of the site's own fields too. So can one in the very first start after version 0.1, if it shares no address with any other disk. The comparison takes a sample of 8 volumes, or 512 if the journal is of another catalog.

**Cost.** A site's own unlabelled disk is refused while the other holders of its volumes are down, or if all its fields have expired. The message says what to do.

**Tests.** `test_a_disk_without_a_label_is_held_to_what_was_sealed_meanwhile` in `tests/cluster/failures/test_disk_identity.py`, and `test_once_the_site_has_labels_a_disk_without_one_needs_proof` in `tests/membership/test_belonging.py`.
