# 505. A clock fault or a restart excuses what it cannot cause

**Status:** fixed.

**Found by** a model reviewing the fault checks.

**How it showed.** In made-up records, one clock fault excused every reinstatement that did nothing, and one node's restart excused 20 s of `unreachable`.

**Cause.** The rules asked neither where nor when the fault was.

**Fix.** No clock fault excuses a reinstatement, since most of a site's clocks stay right. A fault of nodes explains `unreachable` only if it can take every copy: it strikes two nodes,
or one after the site's last destroying fault took the other copies. The 20 s after a fault that does explain a refusal are as before.

**Cost.** None.

**Tests.** `tests/promises/test_judge_excuses.py`.
