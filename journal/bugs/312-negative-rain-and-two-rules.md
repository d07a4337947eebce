# 312. Negative rain in an area's mean, and two releases' rules in one result

**Status:** the first is refuted, and the second fixed.

**Found by** a model reading the journal's open leads.

**How it showed.** The manual said that a first area mean passes a small fall on. The journal said that one change of weights since 0.2 was not gated.

**Cause.** The fall is passed on only to the next stage, which raises its result to zero. No statistic that was tried gave a negative number.
Release 0.2 gave an instant before a longer gap another length, and such a plan travelled under the tag that 0.2 reads.

**Fix.** The manual's sentence is corrected. Any weighted statistic of unevenly spaced instants now needs format 3. No process of 0.2 was run for this.

**Cost.** Sites and clients of 0.2 are refused those statistics, also where both rules agree.

**Tests.** `tests/reductions/test_totals.py`.
