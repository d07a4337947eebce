# A withdrawn field's own bytes make its step `mixed`

**Status.** Fixed in format 5. See [uploads behind a cut](../uploads-behind-a-cut.md#who-knows-that-a-step-was-changed).

**Found by.** The reference model, with seed 64084.

**How it showed.** Behind a cut, attempt 2 sent only the bytes of a withdrawn field. The silent site's other variable in that step was called `mixed`.

**Cause.** Withdrawn fields were never compared, and counted as replaced, at whichever site they lay.

**Fix.** They are compared like readable ones, and their site states its finding.

That fix has since been replaced. [An upload hides only what it has compared](../no-guesses-behind-a-cut.md).

**Tests.** `tests/simulation/cut_scenes.py`.
