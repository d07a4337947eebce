# 210. Half a step expires

**Status:** fixed.

**Found by** a model that reproduced the known issues, and a review of the design.

**How it showed.** A reinstated variable kept its short expiry though its step had been extended. A variable that was corrected at another site outlived its step.
`param=all` then called the rest whole (B3).

**Cause.** Fields of a step share their expiry only when one is saved or lengthened, and only within a site.

**Fix.** From format 4 on, reinstating shares it too. A correction keeps the step's expiry, and if it names a later one, the rest of the step gets that at every site.

A variable that is added or copied at another site keeps its own expiry, and no rule for writers can change that. Sharing it would let one site's writer fill another site, and would defeat a copy of one variable.
Cutting the new variable's expiry would break the one that its writer stated, and refusing would refuse every upload with the default expiry, which is always a little later.

So the rule is for readers. If an answer has some of a member's step from one site, whatever it asks for that has expired from that step at another site is listed as `expired`, also under `all`.
Withdrawn and superseded variables are not, since a writer meant them to go. See `query/completeness/halves.py`.
The seed 1101519 looked like this, but was [105](105-resend-races-an-expiry.md).

**Cost.** That of [109](109-correction-undoes-an-extension.md). And once one variable's copy has outlasted its run, `param=all` is refused unless it names the copy's `site`.

**Tests.** `tests/simulations/test_reinstating.py`, `tests/cluster/simulations/test_amending.py`, `tests/cluster/simulations/test_steps_across_sites.py` and `tests/query/test_one_judge.py`.
The reference model no longer demands one expiry across sites, and demands the listing instead.
