# 1752. Step sent as a site closes is told twice

**Status.** Fixed.

**Found by.** A model checking a record of clients' calls.

**How it showed.** Of 90 steps that were uploaded again as their site closed, 8 were announced twice.

**Cause.** A site closes before the others rely on its account. In between it counted as silent.

**Fix.** A gateway that has the pieces of an account waits up to 2 s for it to come into force, before it takes the site for silent.

**Cost.** Calls to a site whose closing was interrupted wait once, for up to 2 s.

**Tests.** `an_upload_as_the_site_closes_waits_for_its_account` in `tests/simulation/account_scenes.py`.
