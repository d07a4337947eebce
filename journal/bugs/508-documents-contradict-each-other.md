# 508. The documents contradict each other

**Status:** open.

**Found by** a model listing what the documents promise.

**How it showed.** In 23 places, such as whether `supersede` may change a site that the token cannot write, and whether a refused upload is kept aside.

**Cause.** The pages were written at different times.

**Fix.** Some went with the bugs behind them. The rest have not been gone through.

**Tests.** None.
