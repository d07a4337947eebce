# 504. Any fault excuses a lost snapshot or a revoked token

**Status:** fixed.

**Found by** a model reviewing the fault checks.

**How it showed.** In made-up records, a node's restart at another site excused a long read that lost its fields to expiry, and a revoked token that worked eight minutes later.

**Cause.** `History.is_undisturbed` does not ask where a fault was.

**Fix.** A read may start over only near a fault that [parts](502-any-fault-passes-for-a-cut.md) its entry site from a site that it reads. A revoked token may work only at a site that has been parted from the revoking one ever since.

**Cost.** None.

**Tests.** `tests/promises/test_judge_excuses.py`.
