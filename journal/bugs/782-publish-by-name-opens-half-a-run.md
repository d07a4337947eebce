# `publish` by name opens half of a run that has two names

**Status.** Open. The fix for [667](667-published-run-private-under-new-name.md) left it, and the last release does the same.

**Found by** a model testing the fixes of freeing, corrections and owners.

**How it showed.** A private run had three steps under one `stream` and three under another. The first name was published. An outsider's `date=all` gave three steps as whole. Forecasts do the same, and so does a selector that reaches a name with other runs under it.
The promises: publishing is for the whole run, and no answer is silently incomplete (B5).

**Cause.** `publish` records only the names that it finds, and `is_whole` in `selecting.py` checks only their streams.

**Fix.** None yet. It could refuse, and list the run's other names. To publish those unasked might open other runs that they hold.

**Tests.** `test_a_run_that_has_two_names_is_published_whole` in `tests/cluster/simulations/test_amending.py`.
