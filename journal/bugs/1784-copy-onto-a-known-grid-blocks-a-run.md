# A copy onto a known grid blocks a project's run

**Status.** Fixed.

**Found by.** A model testing the lake through other libraries.

**How it showed.** The target had the very same grid file from an outsider. After the copy, places in the run were refused at both sites.

**Cause.** An equal file was skipped, and so never accepted for the project.

**Fix.** The comparison accepts it.

**Cost.** None.

**Tests.** `a_projects_copy_uses_the_same_grid_file_from_an_outsider` in `tests/simulation/copied_run_scenes.py`.
