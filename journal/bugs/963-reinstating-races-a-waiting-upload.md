# `reinstate` and an upload that waits for a third site leave two versions of a key

**Status.** Fixed.

**Found by.** [A record of racing calls](../breaking-the-explicit-rules.md), once its links had unequal delays.

**How it showed.** Other bytes were sent for a step that was withdrawn at another site, and the step was reinstated meanwhile. Both calls succeeded, and every request then got `Conflict`.

**Cause.** The holder had answered "withdrawn". By the commit, the uploading site had obeyed the reinstatement, so it found nothing to supersede either.

**Fix.** As in [843](843-upload-keeps-a-withdrawn-version.md), the upload asks again if such an answer is older than an order.

**Tests.** The last test of `tests/cluster/simulations/test_reinstated_rivals.py`.
