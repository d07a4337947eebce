# A read of a copied step gets `Conflict` while the step is corrected

**Status.** Fixed.

**Found by.** A model testing the new rules on real processes.

**How it showed.** With no link cut, a reader was told that two sites hold different bytes, and to have one withdrawn.

**Cause.** Each site gave its digests as they were when it was asked, one before the correction and one after.

**Fix.** Sites give the digests of their results. They are rivals only if those differ, and still do when asked again.

**Tests.** The third test of `tests/cluster/simulations/test_withdrawing_a_split_step.py`.
