# A project's run in parts becomes public, keeps half of old steps, or never appears

**Status.** Fixed.

**Found by.** A model testing access.

**How it showed.** A coupled run that moved behind a cut became open for good. Its restart replaced
only the part that came last. If one writer was ahead of the run's first whole step, its later parts
never joined the other's.

**Cause.** A step was completed with the owners of its last part's keys alone, so other parts' keys
were filed as open. A part that waited did not give its run a project.

**Fix.** Owners are found for the keys of all parts. An upload takes the project of the parts that
wait for its run. A member's parts that wait as open data join those that name the project.

**Cost.** One more look-up of owners for a step whose parts have several default names. A member's
upload to a new run reads the catalog afresh.

**Tests.** The last three tests in `tests/cluster/simulations/test_parts.py`.
