# 2869. A private run's copy lacks its grid file

**Status.** Fixed.

**Found by.** The control of an earlier tester's script.

**How it showed.** A project copied its run on a curvilinear grid to another site. Points were then refused there, for lack of a grid file. Version 0.4 answered.

**Cause.** The copy asked for the file as an outsider, and the fix of 1853 hides it from those.

**Fix.** It asks as a member of the run's project.

**Cost.** None.

**Tests.** `test_a_private_runs_copy_brings_its_grid_file` in `tests/security/test_private_grids.py`.
