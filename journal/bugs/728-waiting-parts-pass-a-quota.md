# Waiting parts pass a quota, and fill the site

**Status.** Open.

**Found by** a model testing the storage core.

**How it showed.** A project had a quota of 3 MiB. One of its two writers never came, and the other went on sending its parts. All 48 were acknowledged, they took 147 of the site's 180 MiB, and status showed a use of 0. Another project then got `StorageFull`.
This is [403](403-quotas-count-wrongly.md) by another way.
The promise: a quota counts a project's GRIB at one site, and ingest past it gets `OverQuota` (A9).

**Cause.** `Parts.commit` checks each part alone against the quota, and `projects.use` counts only committed steps. The parts stay for `abandon_after`. By reading, they are then kept aside like any fields that the catalog does not name.

**Fix.** None yet. Count the staged parts of a project, whose names and sizes the catalog has, and check that in the rule that stages one.

**Tests.** `tests/cluster/writing/test_waiting_parts.py`.
