# A writer publishes a run that only another site holds

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** A project's token for Orca could not extend its run at Lynx, but published it.

**Cause.** `publish` checked only the project.

**Fix.** The token's site must hold some of each run.

**Cost.** None.

**Tests.** `test_a_writer_publishes_no_run_that_only_another_site_holds` in `tests/cluster/simulations/test_publishing.py`.
