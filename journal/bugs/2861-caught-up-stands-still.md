# 2861. A mirror's `caught_up` stands still beside a busy source

**Status.** Fixed.

**Found by.** A model testing the fixes of rights.

**How it showed.** One source's forecasts expired every 0.3 s, and another source was 0.6 s away. `caught_up` stood still meanwhile, with no `trouble`. Fields were still copied.

**Cause.** With the fix of [2832](2832-mirror-catches-up-past-a-moved-step.md), each stream that is released or wholly expires makes the mirror ask the other sources again, and the next one comes before they have answered.

**Fix.** A mirror keeps each source's last pass before each of its releases. The time comes from the latest passes, one of each source, of which none began before a release that another had told. So a busy source's earlier pass counts once the others have been asked after it.

**Cost.** Up to 64 passes are kept of each source. Two sources that both release more often than the other can be asked still hold the time back, which is safe.

**Tests.** `tests/gateway/test_caught_up.py`, which also moves steps among three sources at random. That test fails if releases are ignored.
