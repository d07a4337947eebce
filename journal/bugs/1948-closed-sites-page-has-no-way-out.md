# 1948. A closed site's page has no way out

**Status.** Open.

**Found by.** A model that used the web page in Chromium.

**How it showed.** After a reload at a closed site's address, there is only a banner. There is no Sign out, and no link to a site in service.

**Cause.** Not traced.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_a_closed_site_s_page_lets_its_user_sign_out` in `tests/frontends/test_page_open_bugs.py` is expected to fail.
