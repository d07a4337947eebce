# 1091. A drained disk goes on holding the log

**Status:** fixed. It was in no release.

**Found by** [breaking the full site](../breaking-the-full-site.md).

**How it showed.** A node had been drained and held no volume, but two of its disks still held the log. They would have been replaced only once some disk went down or came up.

**Cause.** The choice of holders was kept for as long as its grounds were equal. Among those was the catalog's own set of drained disks, which changes in place, and so always equalled itself.

**Fix.** The grounds have a copy of the set.

**Tests.** The last of `tests/catalog/test_log_replicas.py`.
