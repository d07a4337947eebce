# 1958. An entry on which a rule raises stops every gateway

**Status.** Open.

**Found by.** A model reading the journal for what was left unfixed.

**How it showed.** No such entry is known, so the test writes one into the store. The gateway then exits.

**Cause.** Its requests hold the half-changed state. It skips the entry at its next start only if that is the last: see [104](104-far-step-stops-every-gateway.md).

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_a_gateway_outlives_an_entry_that_cannot_be_applied` in `tests/operations/test_open_bugs_of_sites.py` is expected to fail.
