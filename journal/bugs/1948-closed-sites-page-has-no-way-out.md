# 1948. A closed site's page has no way out

**Status.** Fixed.

**Found by.** A model that used the web page in Chromium.

**How it showed.** After a reload at a closed site's address, there is only a banner. There is no Sign out, and no link to a site in service.

**Cause.** `main.js` showed Sign out only after a listing had come.

**Fix.** Sign out appears whenever the tab holds a token. The banner links to the other sites, from `/v1/sites`, which a closed site still answers.

**Cost.** None.

**Tests.** `test_a_closed_site_s_page_lets_its_user_sign_out` in `tests/frontends/test_page_is_true_to_the_lake.py`.
