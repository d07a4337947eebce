# A release strands a run without its grid file

**Status.** Fixed.

**Found by.** A model testing runs at several sites.

**How it showed.** A mirrored run got its grid file after its fields. The mirror never brought it, and after a `release` no place could be read.

**Cause.** Grid files came only with new steps, and `release` did not look at them.

**Fix.** A source lists the files that have changed, and a keeper must have the releasing site's file.

**Cost.** One more call to each site in a release of such a run.

**Tests.** `a_late_grid_file_must_reach_the_keeper_by_a` in `tests/simulation/copied_run_scenes.py`.
