# 504. Any fault excuses a lost snapshot or a revoked token

**Status:** open.

**Found by** a model reviewing the fault checks.

**How it showed.** In made-up records, a node's restart at another site excused a long read that lost its fields to expiry, and a revoked token that worked eight minutes later.

**Cause.** `History.is_undisturbed` does not ask where a fault was.

**Fix.** None yet.

**Tests.** The two tests of a fault at another site in `tests/promises/test_judge_excuses.py`, expected to fail.
