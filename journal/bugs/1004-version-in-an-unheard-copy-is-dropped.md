# A rival's withdrawal is the last word on a field that can be read

**Status.** Fixed.

**Found by.** [The reference model](../reference-model.md), with seed 70455.

**How it showed.** A field moved from Lynx to Orca. Behind a cut, Lynx saved another version, which was then superseded.
A late subscriber heard both versions and the second one's withdrawal, and nothing more. So it dropped a field that Orca still served.

**Cause.** After a withdrawal, a version that stays comes again. The merge looked for one only among the changes that had been heard.
Lynx no longer had the first version, and Orca's copy was still unheard. When the copy's turn came, it was no news.

**Fix.** A version that the subscriber has also stays if an unheard copy keeps it.

**Cost.** None.

**Tests.** `test_a_version_that_stays_only_as_an_unheard_copy_comes_again_after_its_rival` in `tests/gateway/test_merging.py`.
