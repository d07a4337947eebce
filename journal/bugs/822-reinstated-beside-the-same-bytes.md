# A field that was reinstated beside another site's is withdrawn twice

**Status.** Partly fixed. The merge by fields caused it: commit 69555ef5 gives one withdrawal.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A field was withdrawn at Orca, uploaded again to Lynx, and reinstated at Orca. A
restart then superseded both. A subscriber that resumed from before the reinstatement got a
withdrawal, the field as expired, and a second withdrawal. The promise: a field is told once, and
withdrawn when the last site has hidden it.

**Cause.** Where a field has no copies, each reinstatement began a
[version](718-new-version-overtakes-a-withdrawal.md). So all that happened to Lynx's came before it,
even the restart, which was later.

**Fix.** A reinstatement that is superseded next begins no version, since a restart hides the field at
every site together.

It stays open if Lynx's is withdrawn and Orca's stays. The subscriber then gets a withdrawal and the
field again, and ends with the right fields. Nothing marks the two uploads as the same bytes, since
the first was hidden when the second came. Their checksums could, as in `gateway/following/twins.py`.

**Cost.** None.

**Tests.** `tests/simulations/test_late_subscribers.py`. The open case is expected to fail there.
