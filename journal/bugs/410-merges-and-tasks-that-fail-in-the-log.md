# Merges failed with no fault, and errors were never retrieved

**Status.** Fixed.

**Found by.** A model that recorded clients' requests, and the promise check's logs.

**How it showed.** Gateways logged "the fields are not whole layers of cubes", at times with a failing job in status, and "Task exception was never retrieved".

**Cause.** A job is planned from counts of fields. They miss what has expired since, and cannot show that small volumes share a layer. Only the stripe's head does, and the node's answer was taken for a failure. The unseen errors were those of a write's second and third copies, and of the plan of a statistic whose readers had left.

**Fix.** After that answer the gateway counts again. If the count was right, it seals those volumes without copying. Both kinds of task now mark their errors as seen.

**Cost.** None.

**Tests.** `test_a_volume_that_expires_out_of_a_shared_layer_fails_no_job` in `tests/gateway/sealing/test_depth.py`, the last of `tests/gateway/test_copying.py`, and `tests/gateway/test_abandoned_reductions.py`.
