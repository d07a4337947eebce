# 1947. A plot stays refused after a maintenance

**Status.** Fixed.

**Found by.** A model that used the web page in Chromium.

**How it showed.** The refusal of a closed site's run stays once that site has returned.

**Cause.** `PASSING` in `answer.js` lacks the reason `maintenance`, so the page does not ask again.

**Fix.** That reason is in the list, so the page asks again every few seconds.

**Cost.** None.

**Tests.** `test_a_plot_returns_with_its_site` in `tests/frontends/test_page_is_true_to_the_lake.py`.
