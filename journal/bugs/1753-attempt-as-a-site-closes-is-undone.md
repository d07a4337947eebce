# 1753. Attempt as a site closes is undone

**Status.** Fixed.

**Found by.** A model checking a record of clients' calls.

**How it showed.** Attempt 2 replaced steps just as their site closed, and the runs were withdrawn. The site later served 7 of 18 old fields.

**Cause.** The site compared again on its return, found nothing to compare with, and spared its fields.

**Fix.** An upload now hides only the versions that it has compared, by name, so the account and the site agree.

**Cost.** None known.

**Tests.** `an_upload_that_the_site_hears_of_only_on_its_return_still_counts` in `tests/simulation/account_scenes.py`.
