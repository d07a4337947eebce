# 1958. An entry on which a rule raises stops every gateway

**Status.** Open.

**Found by.** A model reading the journal for what was left unfixed.

**How it showed.** No such entry is known, so the test writes one into the store. The gateway then exits.

**Cause.** Its requests hold the half-changed state. It skips the entry at its next start only if that is the last: see [104](104-far-step-stops-every-gateway.md).

**Fix.** Two were weighed, and neither was built. Dropping the state and reading the log again, as a starting gateway does, is unsafe while requests and upkeep hold the half-changed one: a janitor could free bytes by it. Trying each entry on a copy of the state doubles the catalog's memory and time.
An exit is the one sure way to drop that state. A deployed gateway's unit starts it again, and it then goes on without the entry, which nobody has acknowledged. So the cost is one restart, and only a gateway that nothing restarts stays down.

**Cost.** None so far.

**Tests.** `test_a_gateway_outlives_an_entry_that_cannot_be_applied` in `tests/operations/test_open_bugs_of_sites.py` is expected to fail.
