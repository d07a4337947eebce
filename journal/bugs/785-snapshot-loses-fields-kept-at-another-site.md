# A snapshot loses fields that a restart at another site sent unchanged

**Status.** Closed as a limit. A rerun no longer hides unchanged fields, and a snapshot is promised only until its own fields expire. See [Explicit attempts](../explicit-attempts.md).

**Found by** a model testing the fixes of freeing, corrections and owners.

**How it showed.** A job moved to another site, and its new attempt sent a step again unchanged, with a later expiry. An older snapshot was refused at the first expiry, though the same bytes were still readable.

**Cause.** A step's heirs are noted only at the site that has both steps.

**Fix.** None yet. The new site would have to lengthen the hidden step at the old one, also after each `extend`.

**Tests.** `test_a_snapshot_keeps_fields_that_a_restart_at_another_site_sent_unchanged` in `tests/cluster/simulations/test_amending.py`.
