# 1342. An account states findings that no site can hear

**Status.** Fixed.

**Found by.** Random histories with maintenance.

**How it showed.** A higher attempt saved a step that a site in maintenance had withdrawn. Subscribers got `Unavailable` until that site returned.

**Cause.** The account stated in the site's name that the bytes had changed. That fact was only in one gateway's memory, so the other sites always seemed to lack it.

**Fix.** An account takes news without stating findings. The site states them on its return.

**Tests.** `tests/simulations/test_taking_over.py`.
