# A copy makes each point of its run 50 times dearer

**Status.** Fixed.

**Found by.** A stress test of the release.

**How it showed.** After `copy`, a point over 12,000 fields took 240 to 345 ms, and had taken 4 to 9.

**Cause.** For each request, both sites gave the digest of every field that they shared.

**Fix.** Copies are [known by their versions](../reading-copies-once.md), and read at the nearest site.

**Cost.** If the nearest copy fails, the next takes one more round trip.

**Tests.** `tests/simulation/copy_scenes.py`.
