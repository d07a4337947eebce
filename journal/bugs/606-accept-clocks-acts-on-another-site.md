# The `accept-clocks` that status advises acts on another site

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The promise is that no step expires because of a jump until the operator accepts
it. Orca's clocks were right after a jump of two hours, and kestrel's were 30 days ahead. Under
orca, status said "If they are right: `cubelake accept-clocks`". That command accepted kestrel's
clocks without a question, and all of kestrel's steps expired. Orca still said `CLOCKS`. With
`--site orca`, nothing is lost.

**Cause.** `_alarms` in `cli/operating/status.py`, like the alert in `monitoring/alerts.yml`, names
no site, and `cli/operating/clocks.py` takes the first by default. It shows the time only after it
has accepted it.

**Fix.** The command needs `--site` in a lake of several sites, and the advice names the site.

**Cost.** A script that left out `--site` there is refused.

**Tests.** `test_the_advice_of_status_accepts_no_other_site_s_clocks` in `tests/operations/test_doubted_clocks.py`.
