# Four analysts' slow reads make a site of several gateways refuse quick points

**Status.** Open. No answer is wrong. The fix of [an overloaded site](402-no-recovery-from-overload.md) caused it.

**Found by.** A model testing the fixes for disks and deploys.

**How it showed.** The manual says that a site refuses while the reads of about 12 analysts stay late (B6). A site had four gateways and six nodes, whose disks took 8 ms a read. Four analysts each read one point's 400 unsealed steps. A fifth asked for points of a sealed run, and got 429 for 14 of 66 in one trial and 16 of 72 in another. Its other points took at most 0.4 s. With one gateway none was refused, nor on the last release with four.

**Cause.** `FieldReader.is_behind` divides the crowd of 12 by the site's gateways, down to three, as if each saw other analysts. But `Routes.through_any` repeats a slow `OpenResult` at a sibling after about 0.15 s, and a client's calls take turns among the gateways. So several gateways count the same late analyst.
The repeat also seems to double the disks' work. The long series took 110 s with four gateways, here and on the last release, and 58 s with one.

**Fix.** None yet. Gateways could tell each other in their heartbeats whose reads are late, and count each analyst once. Not repeating a call at a sibling while it only waits for nodes would halve both the count and the work. Either needs `benchmarks/overload.py` run again.

**Tests.** `tests/cluster/reading/test_few_late_analysts.py`, which is expected to fail.
