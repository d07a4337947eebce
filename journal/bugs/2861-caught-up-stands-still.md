# 2861. A mirror's `caught_up` stands still beside a busy source

**Status.** Open.

**Found by.** A model testing the fixes of rights.

**How it showed.** One source's forecasts expired every 0.3 s, and another source was 0.6 s away. `caught_up` stood still meanwhile, with no `trouble`. Fields were still copied.

**Cause.** With the fix of [2832](2832-mirror-catches-up-past-a-moved-step.md), each stream that is released or wholly expires makes the mirror ask the other sources again, and the next one comes before they have answered.

**Fix.** None has been tried. The time of the busy source's earlier pass could count once the others have been asked after it. We kept the fix of 2832, since a time that is too early is safe.

**Cost.** None.

**Tests.** `tests/gateway/test_caught_up.py` is expected to fail.
