# An outsider's upload makes a forgotten private run go on as open data

**Status.** Fixed. It is a leak, which the fix for [forgotten runs](131-forgotten-run-goes-on-openly.md) left.

**Found by.** A model testing the operator's tools.

**How it showed.** A run keeps its project at every site even after all its steps have expired, and only that project's writers can use its keys. A private run expired, and its site forgot it after 1,300 other streams. A writer in no project then saved one step under the same keys, which is refused before the run is forgotten. The member's next step named no project, as the manual allows. It was open to all, with no warning, and the outsider read it. Naming the project got `Conflict`. An outsider at another site had the same effect, but with a warning. Another project's writer could take the keys too.

**Cause.** `_Chooser._elsewhere` in `gateway/writing/committing/owners.py` consults `former_projects` only for that project's members, and only if no site has the keys.

**Fix.** A forgotten run's keys stay its project's, for every writer, and the site says so when another asks.

**Cost.** Such keys can never be used for open data or by another project, just as before the run was forgotten.

That left a site which had never had the run's record: an outsider could take the keys there behind a cut, and the member's next step was then open. Since format 5 no site forgets a project's record, so it spreads to sites that come later, and it counts before open data under the same keys.

**Tests.** `test_an_outsiders_upload_does_not_open_a_forgotten_runs_later_steps` and the next two in `tests/simulations/test_after_forgetting.py`.
