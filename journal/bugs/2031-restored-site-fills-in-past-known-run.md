# 2031. Restored site fills in past known run

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** A site's catalog and disk go back to a backup, and its gateway's folder does not. A request without `expver` is then called whole, though a silent site has begun a second run that a third site knows of. After a plain restart it is refused. A rescue does not show it.

**Cause.** `Summaries.can_fill_in` in `gateway/other_sites/summaries.py` compares entries with the `own_entry` that `keeping.py` saved, which now lies ahead of the catalog.

**Fix.** No whole answer has a key filled in without a site. See [the decision](../which-sites-a-request-waits-for.md#left-out-keys-need-every-site).

**Cost.** A request that leaves out a key needs every site.

**Tests.** `test_a_restored_site_passes_over_no_known_run` in `tests/cluster/failures/test_what_a_silent_site_may_have.py`.
