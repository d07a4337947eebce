# 411. Some memory has no bound

**Status:** open, and not yet tried.

**Found by** a model reading the journal for what was left unfixed.

**How it showed.** By reading and measuring, not by a crash (L7): work on a grid file runs on threads with no cap, and a tangled outline took 2.35 GB. A node's incoming copies, TLS key changes,
stored cursors and records of attempts have no limit in all. See [sizes of work](../sizes-of-work.md), [a node's memory](../node-memory.md) and [the review of assumptions](../review-of-assumptions.md).

**Cause.** Each of these lacks a limit.

**Fix.** None yet.

**Tests.** None, since none has been reproduced as a failure.
