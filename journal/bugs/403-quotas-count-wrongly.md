# 403. Refused uploads fill a site, and quotas count wrongly

**Status:** fixed.

**Found by** a model testing access and bad input.

**How it showed** (A9).

- 46 uploads that a quota of 3 MiB refused left 148 MiB on the disks, and another project then got `StorageFull`.
- After small fields had expired, a project kept 4.2 MB under a quota of 1.5 MB. After large ones had, another was charged 1.18 MB for 158 kB.
- A run that went on behind a cut, with no project named, ignored the quota.

**Cause.** An upload counted as possibly committed from the moment that it had arrived, so its fields were kept aside for three days. A stream's
live bytes fell by the share of its fields that expired, whatever their size. A run in doubt was charged to a stand-in, which has no quota.

**Fix.** An upload is taken back at once unless a record that names it was proposed. From format 4 on, the catalog has each step's bytes.
Older steps share alike what is left. A run in doubt counts for each project that it may turn out to be.

**Cost.** 8 bytes in the catalog for each live step.

**Tests.** `tests/cluster/writing/test_quotas.py`.
