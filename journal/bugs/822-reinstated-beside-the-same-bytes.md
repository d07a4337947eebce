# A field that was reinstated beside another site's is withdrawn twice

**Status.** Fixed. The merge by fields caused it: commit 69555ef5 gives one withdrawal.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A field was withdrawn at Orca, uploaded again to Lynx, and reinstated at Orca. A
restart then superseded both. A subscriber that resumed from before the reinstatement got a
withdrawal, the field as expired, and a second withdrawal. The promise: a field is told once, and
withdrawn when the last site has hidden it.

**Cause.** Where a field has no copies, each reinstatement began a
[version](718-new-version-overtakes-a-withdrawal.md). So all that happened to Lynx's came before it,
even the restart, which was later.

**Fix.** From format 5 on, saving a withdrawn field again supersedes it at every site, and a withdrawal is
one order for the whole lake. So the two never stand side by side. See [telling by identity](../telling-by-identity.md).

**Cost.** None.

**Tests.** `tests/simulations/test_late_subscribers.py`.
