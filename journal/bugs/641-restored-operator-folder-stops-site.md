# A deploy from a restored operator's folder stops a sound site

**Status.** Open. The fix of [a gateway that missed a change](624-removed-gateway-returns.md) caused it. No data is lost.

**Found by.** A model testing the fixes for gateways that are out of step.

**How it showed.** The manual says to back up the folder `federation`. Two nodes left in two deploys after a backup. With the backup restored, `federation init` wrote the same `lake.yaml` from the same `hosts.yaml`, but with revision 1 in place of 2. A gateway that reloads such a file answers 503. Its message says to deploy again, which does not help, and to raise the number, which does.

**Cause.** `revisions_after` counts from the folder's own `lake.yaml`, and `Editions` compares only the numbers. So a config that lists exactly what the site runs counts as an old one.

**Fix.** None yet. An edition could carry the config's fingerprint, so that a gateway adopts the higher revision of an equal config. A revision taken from the time of the change would also do, if `federation init` can trust its clock. The manual now gives the remedy.

**Tests.** `tests/operations/test_restored_config.py`, which is expected to fail.
