# 2651. A restored site passes over its own facts

**Status.** Fixed. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by.** A model testing the operator's tools.

**How it showed.** A site went back to a backup while the other was down, and saved one step of a new attempt. It never took back its own later withdrawal and restart, so six hidden steps were served as whole for good.

**Cause.** Sites send each other only facts with stamps above the last that they have seen. The new step's stamp was above those that the restore had lost.

**Fix.** After it starts, a site's leading gateway compares the stamps of each record once with each other site's copy, and both take what they have passed over. The facts keep their stamps. Stating them anew was considered, but a lost withdrawal would then undo a later reinstatement. Refusing uploads was too, but no site can tell a restore from a restart.

**Cost.** About seven calls to each other site for each 50 records, after a start and when a run first has an attempt or an order. For the seconds until then, a request can still get the restored site's hidden steps, if that site has stated later facts. Since [1755](1755-restored-site-forgets-its-maintenance.md) it can do so only after a snapshot of its disks, or with `--stopped`.

[Comparing before the first read](../what-sites-cannot-know.md#restored-sites) was tried. It still served a stale step, and made reads wait for a paused site.

**Tests.** `test_a_restored_site_relearns_its_own_orders_though_it_has_stated_later_facts` in `tests/cluster/failures/test_relearning.py`.
