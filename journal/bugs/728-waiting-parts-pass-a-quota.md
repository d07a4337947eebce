# Waiting parts pass a quota, and fill the site

**Status.** Fixed.

**Found by** a model testing the storage core.

**How it showed.** A project had a quota of 3 MiB. One of its two writers never came, and the other went on sending its parts. All 48 were acknowledged, they took 147 of the site's 180 MiB, and status showed a use of 0. Another project then got `StorageFull`.
This is [403](403-quotas-count-wrongly.md) by another way.
The promise: a quota counts a project's GRIB at one site, and ingest past it gets `OverQuota` (A9).

**Cause.** `Parts.commit` checks each part alone against the quota, and `projects.use` counts only committed steps. The parts stay for `abandon_after`. By reading, they are then kept aside like any fields that the catalog does not name.

**Fix.** Waiting parts count in a project's use and in each check of its quota. A step's last part is checked with its step alone, which was [too little](779-waiting-parts-block-steps-that-fit.md) to let the others finish behind a writer that is ahead. From format 4 on, the catalog notes the places of parts that it drops, and upkeep frees them at once when their volume is closed.

**Cost.** Each check of a quota goes through the waiting parts. Parts that are staged at the same instant can pass it by their own size.

**Tests.** `tests/cluster/writing/test_waiting_parts.py`.
