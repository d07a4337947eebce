# 1947. A plot stays refused after a maintenance

**Status.** Open.

**Found by.** A model that used the web page in Chromium.

**How it showed.** The refusal of a closed site's run stays once that site has returned.

**Cause.** `PASSING` in `answer.js` lacks the reason `maintenance`, so the page does not ask again.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_a_plot_returns_with_its_site` in `tests/frontends/test_page_open_bugs.py` is expected to fail.
