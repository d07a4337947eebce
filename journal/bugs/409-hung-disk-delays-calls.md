# 409. A hung disk delays calls past their limits

**Status:** open, and not yet tried.

**Found by** the simulator.

**How it showed.** On commit 69555ef5, seeds 1302700, 1302810, 1302908, 1303426 and 1303701 have calls that a hung disk delays for too long (C2). [Open seeds](../open-seeds.md) lists more.

**Cause.** Not diagnosed.

**Fix.** None yet.

**Tests.** None. A seed repeats only on its own commit, and no search has been made for one on this.
