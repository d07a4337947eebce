# 1952. A late subscriber may miss versions, or hear them out of order

**Status.** Open.

**Found by.** A model that compared the manual with the promises.

**How it showed.** The manual allows withdrawals and expired versions to come out of order, and a hidden version to be skipped. The promise is each step once and in order.

**Cause.** Not traced.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** None. Scenes of two sites with expired steps, copies, withdrawals, rivals and restarts behind a cut did not show it.
