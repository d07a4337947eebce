# Just after a cut, an outsider under a project's keys is refused only by chance

**Status.** Fixed.

**Found by.** A test of projects that failed now and then.

**How it showed.** A project and an outsider began runs with the same keys behind a cut. Once the
link was up, the outsider's next upload sometimes got `Forbidden`, and was sometimes saved. The test
expected it to be saved, as the last release always did.

**Cause.** There were two. The fix of 116 refuses that upload on purpose, since only a project's
writers may use its keys (A5), so the test asked for what had been found to be a bug. But the
outsider's site refused only once the project's record had reached it, a moment after the link's
return. The test passed when it won that race. With a pause of six seconds before the upload, it
failed on the newest code and passed on the last release.

**Fix.** A site that is asked what it holds of an open run now also says whether it has those keys
for a project, and the upload is refused on that answer.

The test still makes both restarts, and checks that the project's run is whole. They now come behind
the cut. It then demands `Forbidden` as soon as the link is up, and waits until the project's site
has heard of the restarts.

**Cost.** None. The question was asked already.

**Tests.** `test_a_restart_of_an_outsiders_run_behind_a_cut_hides_nothing_of_the_project` in
`tests/cluster/reading/test_projects.py`.
