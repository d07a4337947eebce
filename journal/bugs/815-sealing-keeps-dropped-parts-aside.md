# Dropped parts are kept aside if their volume is sealed

**Status.** Fixed. The fix for [728](728-waiting-parts-pass-a-quota.md) left it.

**Found by** a model testing the fixes of freeing, corrections and owners.

**How it showed.** With sealing on, as it is by default, parts were given up in volumes that also held saved steps. The site had 2 MB of live fields, and kept 13 MB aside for three days, past any quota.
The promise: parts that are given up are deleted at once.

**Cause.** Sealing takes such a volume as soon as its parts have gone, and reclaiming then waits. The order that deletes the replaced copies did not list the dropped parts, so the nodes kept them.

**Fix.** That order lists them too.

**Cost.** None.

**Tests.** `test_parts_that_are_given_up_are_not_kept_aside_when_their_volume_is_sealed` in `tests/cluster/writing/test_unneeded_bytes.py`.
