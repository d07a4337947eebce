# 2859. A restored site opens a private run that it had begun itself

**Status.** Fixed.

**Found by.** A model testing the fixes of rights.

**How it showed.** A site went back to a backup from before it began a project's run, and an admin saved the next step there while the other site was down. When that site returned, the step was opened for good. Version 0.4 did the same.

**Cause.** The site asked who has fields of the run, and nobody had. The other site had the run's record, but that came only after the doubt had been settled.

**Fix.** No site agrees to keep keys as open while it has a project's record of them. The step stays in doubt until that record arrives.

**Cost.** None.

**Tests.** `test_a_restored_site_opens_no_run_of_which_another_has_only_the_record` in `tests/security/test_restored_sites.py`.
