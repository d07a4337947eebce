# A rescue undoes withdrawals and corrections, and does not say so

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** `rescue` lists what may be lost, and the manual says what to repeat. One node of three was down while a step was withdrawn, a field corrected, a run restarted with `supersede` and a quota set. The other two disks and the catalog were then lost. After the rescue the withdrawn step, the uncorrected field and the old attempt were all served as whole, and the quota was gone. The report names only later steps, streams, expiries, cursors, drains and revocations, and so does the manual. In a lake of two sites the restart came back from the other site, but the withdrawal and the correction did not.

**Cause.** The lists in `_risks` of `cli/operating/rescue.py` and in `docs/operations.md` leave out these changes. Reinstatements, publications, schedules and grid files are missing from them too.

**Fix.** The report and the manual name them all, and say that what they replaced is served again. The entries themselves are gone, so the operator must repeat them.

**Cost.** None.

**Tests.** `test_a_rescue_warns_of_the_withdrawals_that_it_may_undo` in `tests/cluster/failures/test_after_a_rescue.py`.
