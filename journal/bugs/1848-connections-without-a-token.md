# Connections without a token can use up a gateway's

**Status.** Fixed.

**Found by.** A model reproducing a known limit.

**How it showed.** The manual said that they are not limited.

**Cause.** Only the TLS handshake had a time limit.

**Fix.** Such a connection lasts 60 s. Of more than 4,096, or a quarter of the open files allowed, the oldest of the hosts with the most are ended. Refusing new ones instead would shut out callers who have a token. The first try knew a connection by its peer's address and port, which two connections can share. It ended sound uploads in the simulator.

**Cost.** A load balancer's health check reconnects once a minute.

**Tests.** `tests/security/test_anonymous_connections.py`.
