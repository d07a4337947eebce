# The fields that a rescue finds lose their project and their expiry

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A project's run is for its members only, and keeps its project for good. A site of five nodes lost its catalog and the three disks with the latest entries. `rescue` saved the fields of six private runs in `found`, and they were ingested as the manual says. They became open to all, for good, and the model's next step with `project` got `Conflict`. They were also to expire after 28 days, and not after five years. Neither the report nor the manual mentions `--project` or `--expires`, and the folder mixes all runs. In a lake of two sites the other site's records restored the project, but not the expiry.

**Cause.** The nodes do not keep a field's project or expiry, so `save_unrecorded` writes bare GRIB. An admin who names no project begins an open run.

**Fix.** A rescue that may have lost entries leaves a mark in the catalog. From then on an admin, like a project's member, begins a run at that site only by naming a project, or `-` for none. The report and the manual name `--project` and `--expires`. A limit in time was weighed, but the files may be ingested at any later day. So was sparing sites without projects, but the first project may have begun in the lost entries.

That left a token in no project, which opened the files to all, and the expiry. So the rescued catalog also keeps eight bytes of each saved field's digest. An upload that brings one back must name `expires`, and with any token it begins a run only by naming a project or `-`. Other uploads of such tokens need nothing new. While a site was silent, an admin's upload was saved in doubt, and became open once that site answered: it is now refused too.

Another site still took the files for open data. So a rescue also reserves the keys of the runs that it finds and does not know, in records that spread to every site. An upload there must then name a project or `-`.

It was suspected that `project="-"` gets `Forbidden` at a rescued site. It does only for keys that are, or may be, a project's, and the message now says so.

**Cost.** Admins of such a site name a project for each new run. The mark and the digests need format 4. Another lake, or a site that has not heard from the rescued one, goes by [the files' labels](1835-rescued-files-opened-elsewhere.md).

**Tests.** `test_a_private_run_that_a_rescue_finds_stays_private` and the next two tests in `tests/cluster/failures/test_after_a_rescue.py`.
