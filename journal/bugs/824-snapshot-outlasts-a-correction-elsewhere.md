# A snapshot outlasts its expiry after a correction at another site

**Status.** Open.

**Found by** random histories, compared with [the reference model](../../checks/histories/README.md): seed 31211.

**How it showed.** Two members were saved together, and one was corrected at another site with a later expiry. An older snapshot still gave that member's old version after the first expiry. The values were the snapshot's own.

**Cause.** Not traced. It may be [714](714-snapshot-outlasts-an-expiry-after-a-correction.md) at two sites, and so a mistake of the model.

**Fix.** None yet.

**Cost.** None.

**Tests.** `tests/simulations/test_open_histories.py`, as an expected failure.
