# A new site opened a private run

**Status.** Fixed.

**Found by.** A model testing the operator's manual.

**How it showed.** A site was added to a lake with projects, and could not yet reach the old site. An admin continued a private run there without naming its project, and those steps were open for good.

**Cause.** A site that knew of no project took the lake to have none. That holds only for sites that existed when the first project began, since that needs them all.

**Fix.** A catalog is marked as new when it is founded. The mark goes once heartbeats have shown every other site to know of no project. Until then an admin's upload behind a cut is saved in doubt, as in a lake with projects. Such an upload is [now refused](../no-project-in-doubt.md).

**Cost.** One entry in a site's life. In a new lake of which one site has never started, an admin's runs stay private until it does. A site that an earlier release founded has no mark.

**Tests.** `test_a_new_site_opens_no_run_before_it_has_reached_the_others` in `tests/operations/test_out_of_step.py`.
