# 1155. Equal bytes from both sides of a cut confuse a subscriber

**Status.** Fixed.

**Found by.** Random histories of 20 calls, seeds 84192, 85321 and 85517.

**How it showed.** Two sites saved the same bytes while they were cut off. A subscriber heard of them again after their withdrawal, or did not hear an earlier withdrawal and reinstatement.

**Cause.** One site's copy still counted as readable though the order that hid both had been heard. And the changes of a version that was not yet heard had no order among themselves.

**Fix.** A copy counts as hidden once the order that hides it has been heard from any site. Unheard changes are sorted by their stage, as heard ones are.

**Tests.** `tests/simulations/test_equal_bytes_behind_a_cut.py`.
