# 1096. A node logs what it keeps aside under /proc/self/fd

**Status:** fixed. It was in no release.

**Found by** [breaking the full site](../breaking-the-full-site.md).

**How it showed.** The log said that fields "are kept in /proc/self/fd/18/v1/aside", which means nothing outside the node.

**Cause.** A node reaches each disk through a descriptor, so that it can be replaced.

**Fix.** The path is resolved for the log.

**Tests.** The last of `tests/node/test_removal.py`.
