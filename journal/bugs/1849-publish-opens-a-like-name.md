# Publishing `sst+4k` opens `sst-4k`

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** Two private experiments had their own stream names. Publishing one opened both for good.

**Cause.** A default name has `-` for every unusual character, so the two are one run.

**Fix.** `publish` is refused unless it names every spelling that the sites hold. It records those, and an upload with a further one is refused. Other default names would have renamed stored runs.

**Cost.** Two such experiments cannot be published apart. Runs that were published earlier have no recorded spelling.

**Tests.** `test_keys_that_only_share_a_default_name_are_not_published_with_it` in `tests/cluster/simulations/test_publishing.py`.
