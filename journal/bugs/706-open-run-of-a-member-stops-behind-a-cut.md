# A member's open run cannot go on behind a cut

**Status.** Fixed. The fix of 132 caused it, and was never released.

**Found by** a model reading the changes to fault checks, which found a warm-up in a test.

**How it showed.** A member began an open run with `project="-"`. Behind a cut, its next step named no project, and got `Unavailable`. In the release such a run went on.

**Cause.** Such a writer acted as one who is in no project, and those do not have the sites agree that their keys are open.

**Fix.** The sites are asked to agree for such a writer too, and the warm-up is gone.

**Cost.** One more round trip when a member or an admin begins an open run.

**Tests.** `test_an_upload_that_names_no_project_never_joins_an_outsiders_run_by_mistake` in `tests/cluster/simulations/test_attempts.py`.
