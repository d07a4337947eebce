# A closed site's rival is passed over

**Status.** Fixed.

**Found by.** The reference model, in wide seed 333. It has been seen only in the simulator.

**How it showed.** Orca mirrors a step of Lynx, where it then expires. Kestrel is cut off, Orca closes for maintenance, and Kestrel saves other bytes for the step. Only the link from Kestrel to Lynx returns. A request at Lynx, which has Orca's account, then gets Kestrel's bytes as a complete answer, where the manual gives `Conflict`. Nothing is lost. The history agrees if all links return at once.

**Cause.** A request compared no duplicate that a closed site has, and relied on the rivals that sites had noted.

**Fix.** It compares those too, by the digests in the site's account. A field that has no digest there still cannot be compared.

**Cost.** One comparison for each pair of versions that were saved apart.

**Tests.** `test_a_closed_mirrors_copy_is_a_rival_though_its_original_has_expired` in `tests/simulations/test_histories_with_faults.py`.
