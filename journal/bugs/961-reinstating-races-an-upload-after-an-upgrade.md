# After an upgrade, `reinstate` and an upload leave two versions of a key

**Status.** Fixed. It came with format 5, and was never released.

**Found by.** [A record of racing calls](../breaking-the-explicit-rules.md), on a lake that the previous release had written.

**How it showed.** A step was withdrawn before the upgrade. Afterwards it was reinstated while another site saved other bytes for it. With no link cut, both succeeded in 19 of 40 tries, and every request then got `Conflict`.

**Cause.** A commit supersedes the versions that the run's orders leave withdrawn, and no order names an older withdrawal.

**Fix.** `reinstate` first records such a withdrawal as an order of rank 0, and then looks again. That rank cannot undo another reinstatement.

**Tests.** The last test of `tests/simulations/test_versions_behind_a_cut.py` saves the key at each moment of the call.
