# The page calls a download partial, and the file has no mark

**Status.** Fixed.

**Found by** a model testing the release.

**How it showed.** Two forecasts were ticked, and the dates left one out. The notice said that downloads were partial, but the CSV looked whole.

**Cause.** Valid times that a run does not reach ask nothing of it, so only the page missed that run.

**Fix.** The page names such runs in `lacking`, and the gateway lists them in the file as absent. Renaming the file in the browser would have left its contents unmarked.

**Tests.** `tests/frontends/test_page_gaps.py`.
