# 2839. One run in doubt hides all later ones

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A lake without projects once had a run in doubt after a power cut. Ever after, while any site was down, an admin's new run was hidden from readers, and its job was refused.

**Cause.** The fix of 1854 made such doubts ordinary. The record of a doubt stays for good, and counted as a sign that the lake has a project.

**Fix.** That record no longer counts. A run that is still in doubt does. The first fix also dropped the record which says that the lake has projects, since it has the same owner. A site behind a cut could then open a private run, which `test_an_open_run_does_not_open_a_projects_run_that_shares_its_name` showed.

**Cost.** None.

**Tests.** `test_a_restarted_site_asks_for_no_project_once_it_has_heard_the_others` in `tests/security/test_restored_sites.py`.
