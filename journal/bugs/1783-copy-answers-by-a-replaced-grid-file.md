# A copy answers by a grid file that was replaced

**Status.** Fixed.

**Found by.** A model testing runs at several sites.

**How it showed.** A run was mirrored with a wrong grid file, which was then replaced at the first site. A point got another cell at the mirror's site, as a whole answer.

**Cause.** The far site left all its rows to the nearer copy, so it named no cells for the client to compare.

**Fix.** It keeps one row of each grid that it places by a file. The mirror also reports the difference, and `release` is refused.

**Cost.** One more field is read for such a grid.

**Tests.** `a_copy_does_not_answer_by_a_grid_file_that_was_replaced` in `tests/simulation/copied_run_scenes.py`.
