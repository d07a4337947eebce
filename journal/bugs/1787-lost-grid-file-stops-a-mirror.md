# A lost grid file stops a mirror

**Status.** Fixed.

**Found by.** A model testing runs at several sites.

**How it showed.** The target lost a run and its grid file. The mirror copied nothing of that run again, and its `trouble` named only a volume.

**Cause.** Comparing the files raised an error for the lost one.

**Fix.** A lost file counts as lacking, and is copied again. A request that needs it says what to send.

**Cost.** None.

**Tests.** `a_mirror_copies_a_lost_grid_file_again` in `tests/simulation/copied_run_scenes.py`.
