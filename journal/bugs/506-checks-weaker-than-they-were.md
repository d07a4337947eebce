# 506. Four checks are weaker than they were

**Status:** open.

**Found by** a model reviewing the fault checks.

**How it showed.** By their history: 60a6c5b lets a withdrawal take 1,000 s, and 4f4f503 tries up to eight seeds for a planted bug. 1aa0d10 and f82c284 also loosened a rule.

**Cause.** Each was changed to pass a failing run.

**Fix.** None yet.

**Tests.** None.
