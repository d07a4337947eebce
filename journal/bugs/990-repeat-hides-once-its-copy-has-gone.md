# A field that is repeated behind a cut is hidden once the repeat has gone

**Status.** Fixed in format 5. See [uploads behind a cut](../uploads-behind-a-cut.md#when-the-uploaders-copy-has-gone).

**Found by.** Reading the fix of [833](833-repeat-behind-a-cut-hides-its-original.md). It was then reproduced in the simulator.

**How it showed.** Attempt 2 sent a silent site's field again unchanged, and its copy expired before the cut healed. The original was then hidden, and the lake had neither.

**Cause.** The returning site spared only the fields for which the uploader still had equal bytes. No answer counted as other bytes.

**Fix.** Only bytes that are known to differ hide a field. The uploader keeps the digests of what it saves while a site is silent. A field that still cannot be compared stays, and is `mixed`.

That fix has since been replaced. [An upload hides only what it has compared](../no-guesses-behind-a-cut.md).

**Tests.** `tests/simulation/cut_scenes.py`.
