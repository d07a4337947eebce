# A snapshot outlasts its expiry after a correction at another site

**Status.** Refuted.

**Found by** random histories, compared with [the reference model](../../checks/histories/README.md): seed 31211.

**How it showed.** Two members were saved together, and one was corrected at another site with a later expiry. An older snapshot still gave that member's old version after the first expiry. The values were the snapshot's own.

**Cause.** A mistake of the model, like [714](714-snapshot-outlasts-an-expiry-after-a-correction.md). An expiry is a least lifetime, and nothing promises that a snapshot ends on time.

**Fix.** The model accepts a snapshot that gives its own answer, however late. It still demands that answer until the expiry, and no other values or unmarked gaps after it.

**Cost.** None.

**Tests.** `tests/simulations/test_open_histories.py`.
