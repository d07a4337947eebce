# 1754. Attempt as a site closes is told again

**Status.** Fixed.

**Found by.** A model checking a record of clients' calls.

**How it showed.** After such an upload and two restarts, the returning site made subscribers hear a withdrawal and the step again.

**Cause.** The account hid the field for the upload, and the site for a restart.

**Fix.** An upload now hides only the versions that it has compared, by name, so the account and the site agree.

**Cost.** None known.

**Tests.** `an_upload_that_the_site_hears_of_only_on_its_return_still_counts` in `tests/simulation/account_scenes.py`. Its `withdrawn` case fails without the fix. Its `restarted` case has two sites where the bug had three, and passes without it too.
