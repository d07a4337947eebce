# 1868. A rescue moves the format ahead of the upgrade

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A site that was rescued during an upgrade took up the newest format at once, and then refused every upload.

**Cause.** The rescue needed that format to note that a maintenance may have been lost, and looked only at its own nodes.

**Fix.** A rescue moves a site only to the oldest format that is served, which has maintenance.

**Cost.** None.

**Tests.** `tests/compatibility/test_earlier_releases.py`. Since format 7 no two releases run side by side, so the case cannot arise: see [one release at a time](../one-release-at-a-time.md).
