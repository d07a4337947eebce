# 2782. An unreadable grid file skips the check of areas

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** While a grid file's nodes were down, a second model with other bounds got `Unavailable`. The same client's next try was saved, and its global mean was 265.46 K for 280.67 K.

**Cause.** The first fix of [2661](2661-a-hidden-grid-file-stops-outsiders.md) took any file that could not be read for a hidden one, and remembered the run as checked.

**Fix.** The gateway compares whenever the client cannot, and refuses if it cannot read the file either.

**Cost.** As in 2661.

**Tests.** `test_other_areas_are_refused_after_the_grids_file_was_unreadable` in `tests/security/test_private_grids.py`.
