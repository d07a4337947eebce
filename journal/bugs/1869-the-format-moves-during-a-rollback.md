# 1869. The format moves during a rollback

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** One site was stopped to be rolled back. The other moved to the new format meanwhile, and could not follow it.

**Cause.** A site believed another's last heartbeat, however long that had been down.

**Fix.** Only a gateway that is up speaks for its site.

**Cost.** An upgrade ends only while all sites are up.

**Tests.** `tests/compatibility/test_earlier_releases.py`. Since format 7 no two releases run side by side, so the case cannot arise: see [one release at a time](../one-release-at-a-time.md).
