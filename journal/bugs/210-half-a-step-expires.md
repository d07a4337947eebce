# 210. Half a step expires

**Status:** partly fixed.

**Found by** a model that reproduced the known issues, and a review of the design.

**How it showed.** A reinstated variable kept its short expiry though its step had been extended. A variable that was corrected at another site outlived its step.
`param=all` then called the rest whole (B3).

**Cause.** Fields of a step share their expiry only when one is saved or lengthened, and only within a site.

**Fix.** From format 4 on, reinstating shares it too. A correction keeps the step's expiry, and if it names a later one, the rest of the step gets that at every site.

Still open: a variable that is added or copied at another site keeps its own expiry. Sharing it would let one site's writer fill another site, and would defeat a copy of one variable.
One derived variable that is kept for ten years would hold its whole run at the first site for as long, and nothing shortens an expiry. Cutting the new variable's expiry instead would break the one that its writer stated,
and refusing would refuse every upload with the default expiry, which is always a little later. So no rule for writers can close it. The fix left to try is for readers: `param=all` could list a step's expired variables.
The seed 1101519 of an older commit was not run again.

**Cost.** None beyond that of [109](109-correction-undoes-an-extension.md).

**Tests.** `tests/simulations/test_reinstating.py` and `tests/cluster/simulations/test_amending.py`, which also shows the open case.
