# Four analysts' slow reads make a site of several gateways refuse quick points

**Status.** Fixed. No answer was wrong. The fix of [an overloaded site](402-no-recovery-from-overload.md) caused it.

**Found by.** A model testing the fixes for disks and deploys.

**How it showed.** The manual says that a site refuses while the reads of 12 analysts stay late (B6). A site had four gateways and six nodes, whose disks took 8 ms a read. Four analysts each read one point's 400 unsealed steps. A fifth asked for points of a sealed run, and got 429 for 14 of 66 in one trial and 16 of 72 in another. Its other points took at most 0.4 s. With one gateway none was refused, nor on the last release with four.

**Cause.** `FieldReader.is_behind` divided the crowd of 12 by the site's gateways, down to three, as if each saw other analysts. But a slow call is repeated at a sibling, and a client's calls take turns among the gateways. So several gateways counted the same late analyst.

**Fix.** A site's gateways tell each other in their heartbeats whose reads are late, and count each analyst once. A gateway refuses only if one of its own reads is late too, so a sibling that has lost the nodes stops nobody else.

A site still [recovers from an overload](402-no-recovery-from-overload.md). The repeat at a sibling also seems to double the disks' work, as it does on the last release. That costs only time, and is unchanged.

**Cost.** A heartbeat between siblings carries up to 44 names. A gateway hears of its siblings' late reads up to half a second later.

**Tests.** `tests/operations/test_late_analysts.py`. The fix has since given way to [one rule of admission](../one-admission-rule.md), whose first version brought this bug back. A queue now needs five analysts to be full, and a read that may rightly take long counts only once it is late.
