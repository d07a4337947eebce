# 3108. A request gets Conflict as a maintenance ends

**Status.** Fixed.

**Found by.** A model that recorded clients' calls under faults.

**How it showed.** An ordinary request got `Conflict`, which said that a site had no such snapshot.

**Cause.** The site's account had answered, and had to be read again at the same mark. By then the site itself had returned, to which the account's later entries mean nothing.

**Fix.** If a site does not know a mark that the caller did not give, it is read anew.

**Cost.** None.

**Tests.** `a_request_outlasts_the_account_that_it_must_read_again` in `tests/simulation/account_scenes.py`.
