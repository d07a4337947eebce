# 1972. Events that were seen and never traced

**Status.** Open. None has been traced, and there has been no attempt yet to reproduce or fix one. Some may not be faults.

**Found by.** Fault checks and trials. A model collected them from the journal.

**How it showed.**

| Event | Source |
| --- | --- |
| After a restore of the catalog and all log holders, a partial download gave 4 of 48 fields. Nobody saw whether the rest were listed. Two later trials listed theirs as `lost` | [Mirrors and maintenance](../breaking-mirrors-and-maintenance.md) |
| In run 3503, sealing reported a shard as damaged when written, before any fault had damaged a file at that site | [The promise check](../promise-check.md) |
| In three trials, a new step's receipt said `replayed`. A retry after a lost answer would explain it | [The whole load](../the-whole-load.md) |
| Overloaded nodes logged absent or damaged fields 38 times, with no copy missing. The fix of 1360 fits it | [The whole load](../the-whole-load.md) |
| A hung disk delayed calls for more than seconds in seeds 1101105, 1101409 and 1101610. In 1101901, a site was called unreachable with no fault near | [Open seeds](../open-seeds.md) |
| Seed 1102901 put aside spare shards that a live field needed. The fix of 110 fits it, but it was not played again | [Open seeds](../open-seeds.md) |
| Four of 55 downloads were refused as incomplete on slow disks. Elsewhere, a node kept four empty volumes aside that it should have deleted | Bug 407, and [steady tests](../steady-tests.md) |
| Three leads were never tried: status calls fields lost whose old stripe exists, a scrub takes twice its stated time, and a third rescue passes 2³¹ | Bug 414 |

**Cause.** Not known.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** None.
