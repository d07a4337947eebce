# 2037. Resumed download takes expired plan

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** A download with `as_of` begins before an expiry, and its gateway dies after it. Without `as_of` it gets all.

**Cause.** `SiteStreams.resume` in `gateway/coordinator/site_streams.py` first opens the request without its kept snapshot. `Plans.plan` in `gateway/reading/planning/plans.py` keeps that empty plan under a key that lacks `view.is_kept`, and gives it to the real reread.

**Fix.** Whether the snapshot is kept is part of a plan's key.

**Cost.** None.

**Tests.** `test_a_resumed_download_of_a_snapshot_keeps_its_steps` in `tests/cluster/failures/test_one_snapshot_a_call.py`.
