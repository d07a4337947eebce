# A project's mirror is shown to a token of the same subject

**Status.** Fixed.

**Found by.** Reading the test that walks every route as an outsider.

**How it showed.** A token with a member's subject, but not its project, could list that member's order and take it over. The order's id was a hash from which its selector could be guessed.

**Cause.** An order was known by its subject and selector alone.

**Fix.** The token's projects count too, and ids are random.

**Tests.** `it_keeps_to_projects_and_quotas` in `tests/simulation/mirror_scenes.py`.
