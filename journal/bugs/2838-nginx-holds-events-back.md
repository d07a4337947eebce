# 2838. A proxy holds server-sent events back

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** Behind nginx with a plain `proxy_pass`, a subscriber had none of three events after 40 s.

**Cause.** nginx buffers an answer unless a header tells it not to.

**Fix.** Event streams have the header `X-Accel-Buffering: no`.

**Cost.** None.

**Tests.** `server_sent` in `tests/cluster/simulations/test_subscriptions.py` demands the header. No test runs nginx.
