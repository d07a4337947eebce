# 1097. A site that has just filled answers 503

**Status:** fixed. It was in no release.

**Found by** reading the code, while [breaking the full site](../breaking-the-full-site.md).

**How it showed.** In a test, a disk refused an append as full, and too few others had room. The writer was told to send the step again, and not that the site is full.

**Cause.** The upload changed the disk's vitals in place, which the site's kept health does not notice.

**Fix.** It replaces them.

**Tests.** `tests/gateway/placement/test_refused_appends.py`.
