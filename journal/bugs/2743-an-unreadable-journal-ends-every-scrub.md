# 2743. An unreadable journal ends every scrub

**Status.** Fixed for the scrub. Such a disk still cannot be mended. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by.** A model testing the operator's tools.

**How it showed.** While reads of a disk's journal failed, none of its volumes was scrubbed, and a damaged field stayed.

**Cause.** A pass checked the journal first, and ended with its error.

**Fix.** The pass goes on, and raises that error at its end, for status.

**Cost.** None. The damage is found and counted, but a node mends nothing while its journal fails, since it must first note there that the volume stays. The other copies serve until the disk is replaced.

**Tests.** `test_a_journal_that_cannot_be_read_is_reported_and_ends_no_pass` in `tests/node/test_scrub_passes.py`. `test_a_repair_can_begin_while_the_journal_cannot_be_read` in `tests/node/test_upkeep.py` is expected to fail.
