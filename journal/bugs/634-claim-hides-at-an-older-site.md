# An upload that names no attempt hides fields at a site of format 3

**Status.** Partly fixed. The fix of [201](201-unnamed-upload-ranks-as-zero.md) caused it where the
cut is known. In the first seconds of a cut the last release does the same, and that is open.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** A run was in attempt 2 at an upgraded site. Behind a cut, that site and one of
the last release each saved another variable of the next step, naming no attempt. Once the link was
back, the older site hid its field.

**Cause.** Before format 4 every claim hides. The claim was refused only if the silent site was
known to have written the run, but a site can begin to behind a cut. And until a cut is noticed, a
site that lately lacked the run is not asked at all.

**Fix.** The claim is refused while any silent site is known to be older, or this site is. Saving
the step with no claim would have brought back 201. For the open half, an older site should be
asked before every claim. A first try at that was not shown to work, and was left out.

**Cost.** During an upgrade, such an upload gets 503 while a site is silent. Runs in attempt 0, and
steps after a `supersede`, need no claim and go on. A site is not known to be older if it has been
silent since the gateway started, or if only its nodes are.

**Tests.** `tests/simulations/test_claims_in_an_upgrade.py`. Its last test is expected to fail.
