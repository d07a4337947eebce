# The upgrade's first step stops a member's open jobs

**Status.** Fixed in the upgrade guide.

**Found by.** A model testing the operator's tools.

**How it showed.** The changelog says to change the jobs that write before the lake is upgraded, and to give `project="-"` if a token that is in a project begins an open run. The last release's gateways refuse that with `BadRequest`, as a name that no project can have, also for a run that is open already. The new ones refuse a new run without it. So neither spelling works throughout an upgrade.

**Cause.** `-` is new in this release, and the client sends it to any gateway.

**Fix.** The changelog says to give such jobs a token that is in no project, which both releases take. Having the client repeat the upload without `-` was rejected, since an old gateway could then save open data into a private run.

**Cost.** Such a job needs another token for the upgrade.

**Tests.** `test_a_members_open_job_can_be_changed_before_the_upgrade` in `tests/compatibility/test_changed_jobs.py`.
