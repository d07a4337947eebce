# 1341. A replaced version returns after maintenance

**Status.** Fixed.

**Found by.** Random histories with maintenance.

**How it showed.** A higher attempt replaced a step of a site in maintenance, and was withdrawn. On its return, the site served the old step.

**Cause.** A returning site hides nothing that it cannot compare. The new fields could no longer be read, and their digests were kept only while a site was silent.

**Fix.** They are kept while a site is in maintenance too. Beyond the [limit of digests](../../docs/attempts.md#when-fields-are-mixed), such a field is still served, and listed as `mixed`.

**Tests.** `tests/simulations/test_taking_over.py`.
