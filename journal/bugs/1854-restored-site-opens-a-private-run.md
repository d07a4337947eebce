# A site restored from before the first project opens a private run's step

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** Kestrel's machines all went back to a backup from before the lake's first project. While Orca was down, an admin saved that project's next step at Kestrel with no `project`. Any reader got it, also after Orca's return. Such a site likewise accepts [a token that was revoked since](1851-cut-off-site-accepts-a-revoked-token.md).

**Cause.** A catalog that knows no project takes the lake to have none, since the first needs every site's consent. The backup lacks that consent, and nothing tells a whole site's restore from a power cut.

**Fix.** Not made. One was tried: a gateway that knows no project counts as unacquainted from its start until it has heard every site. The step then stayed private. But in a lake that never had a project, one gateway's restart during another site's outage hid an admin's new run from every reader. The next try should do this only after the whole site has started, and not with `never_restored`. Until then, name the `project` in an admin's uploads after a restore.

**Cost.** None.

**Tests.** `test_a_site_that_is_restored_from_before_the_first_project_opens_no_run` in `tests/security/test_open_limits.py`, which is expected to fail.
