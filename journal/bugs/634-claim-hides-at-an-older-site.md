# An upload that names no attempt hides fields at a site of format 3

**Status.** Fixed. The fix of
[201](201-unnamed-upload-ranks-as-zero.md) caused it where the cut is known. In the first seconds of
a cut the last release does the same.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** A run was in attempt 2 at an upgraded site. Behind a cut, that site and one of
the last release each saved another variable of the next step, naming no attempt. Once the link was
back, the older site hid its field.

**Cause.** Before format 4 every claim hides. The claim was refused only if the silent site was
known to have written the run, but a site can begin to behind a cut. And until a cut is noticed, a
site that lately lacked the run is not asked at all.

**Fix.** The claim is refused while any silent site is known to be older, or this site is. Saving
the step with no claim would have brought back 201. Once a run has any claim, an older site is
asked before every upload, so a cut shows at once. A site counts as older if its gateways said so,
or if its catalog was when it last answered. That is kept in the catalog (`NoteFormat`), and after
this site's own upgrade every other counts as older until it has answered in format 4.

**Cost.** During an upgrade, such an upload gets 503 while a site is silent. Runs in attempt 0, and
steps after a `supersede`, need no claim and go on. Until the upgrade ends, each upload of a run
with attempts waits for one round trip.

**Tests.** `tests/simulations/test_claims_in_an_upgrade.py`.
