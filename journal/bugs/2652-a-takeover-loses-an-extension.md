# 2652. A takeover loses an extension

**Status.** Fixed.

**Found by.** A model testing the core.

**How it showed.** A higher attempt without `expires` took over a step while its run was being extended, and the step expired at the default, in 5 runs of 60. It did so every time if the step was held after a maintenance.

**Cause.** The fix of 2353 copied the expiry that was known when the upload was judged. Only a correction asked again afterwards.

**Fix.** Such a takeover is now confirmed as a correction is. If a site falls silent meanwhile, the writer still gets its receipt, and the step does not expire until that site has answered.

**Cost.** One more round of calls and one more catalog entry for each such upload. A correction of a takeover that is still unconfirmed at its own site looks only at that takeover's present expiry.

**Tests.** `test_a_takeover_of_a_held_step_gets_the_extension_that_its_site_had_missed` in `tests/cluster/simulations/test_what_a_takeover_keeps.py`.
