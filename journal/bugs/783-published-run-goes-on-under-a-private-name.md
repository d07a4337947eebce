# A published run goes on under a private run's name, and is hidden there

**Status.** Fixed. The fix for [667](667-published-run-private-under-new-name.md) left it.

**Found by** a model testing the fixes of freeing, corrections and owners.

**How it showed.** A published run went on under a `stream` that held another, private run. The steps were saved as private, and an outsider's `date=all` gave the earlier ones as whole. The manual says that this gets `Conflict`.

**Cause.** The check asked only whether the run was published under that very name.

**Fix.** It asks whether the run, or the forecast's start, is published under any.

**Cost.** None.

**Tests.** `test_a_published_run_does_not_go_on_under_a_private_runs_name` in `tests/cluster/simulations/test_amending.py`.
