# 1090. A gateway's catalog goes back to a checkpoint that it has passed

**Status:** fixed. It is in 238e1e2e.

**Found by** reading the code, while [breaking the full site](../breaking-the-full-site.md). It was never seen on real processes.

**How it showed.** In a test, a gateway acknowledged a change, and its catalog then lacked that change until its next read of the store. A read that asks only the other gateways could miss an acknowledged step in that moment.

**Cause.** A gateway that lags by two checkpoints loads the store's latest, which takes seconds for a large catalog. Meanwhile its siblings can bring the old state up to date, and it can commit on that. The loaded state then replaced the newer one.

**Fix.** A state that has reached the checkpoint in the same generation is kept.

**Tests.** `test_a_checkpoint_that_loads_slowly_takes_back_no_acknowledged_change` in `tests/catalog/test_replica.py`.
