# `publish` by name opens half of a run that has two names

**Status.** Fixed. The fix for [667](667-published-run-private-under-new-name.md) had left it.

**Found by** a model testing the fixes of freeing, corrections and owners.

**How it showed.** A private run had three steps under one `stream` and three under another. The first name was published. An outsider's `date=all` gave three steps as whole. Forecasts do the same, and so does a selector that reaches a name with other runs under it.
The promises: publishing is for the whole run, and no answer is silently incomplete (B5).

**Cause.** `publish` records only the names that it finds, and `is_whole` in `selecting.py` checks only their streams.

**Fix.** [Publishing is a fact of the run](../owners-and-publishing.md). All its names open, at every site. If one of them also holds a private run, `publish` refuses and lists the names.

**Tests.** `test_a_run_that_has_two_names_is_published_whole` in `tests/cluster/simulations/test_amending.py`, `tests/cluster/simulations/test_publishing.py` and `tests/simulations/test_older_publications.py`.
