# The fields that a rescue finds lose their project and their expiry

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** A project's run is for its members only, and keeps its project for good. A site of five nodes lost its catalog and the three disks with the latest entries. `rescue` saved the fields of six private runs in `found`, and they were ingested as the manual says. They became open to all, for good, and the model's next step with `project` got `Conflict`. They were also to expire after 28 days, and not after five years. Neither the report nor the manual mentions `--project` or `--expires`, and the folder mixes all runs. In a lake of two sites the other site's records restored the project, but not the expiry.

**Cause.** The nodes do not keep a field's project or expiry, so `save_unrecorded` writes bare GRIB. An admin who names no project begins an open run.

**Fix.** None yet. After a rescue of a site that may have had projects, refuse a new run that names none for `keep_aside`. At the least, the report and the manual should name both options.

**Tests.** `test_a_private_run_that_a_rescue_finds_stays_private` in `tests/cluster/failures/test_after_a_rescue.py`, which is expected to fail.
