# `usage` names a forecast's private starts

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** A project published one start. Every reader's `usage` then had the names and counts of the others.

**Cause.** The report asked whether the run had any published start.

**Fix.** A gateway counts published starts apart from the others. An outsider sees those, and the names that are published at the site which it asks.

**Cost.** Requests from before a start was published count only for members.

**Tests.** `test_usage_shows_an_outsider_only_the_published_starts` in `tests/cluster/simulations/test_publishing.py`.
