# 2031. Restored site fills in past known run

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** A site's catalog and disk go back to a backup, and its gateway's folder does not. A request without `expver` is then called whole, though a silent site has begun a second run that a third site knows of. After a plain restart it is refused. A rescue does not show it.

**Cause.** By reading: `Summaries.can_fill_in` in `gateway/other_sites/summaries.py` compares entries with the `own_entry` that `keeping.py` saved, which now lies ahead of the catalog.

**Fix.** None has been tried.

**Tests.** `test_a_restored_site_passes_over_no_known_run` in `tests/cluster/failures/test_what_a_silent_site_may_have.py` is expected to fail.
