# 3401. A slow catalog stalls other sites' steps for 15 s

**Status.** Fixed.

**Found by.** A model, in [an overloaded run on separate machines](../where-the-time-goes.md#not-traced).

**How it showed.** The first steps of two of the three sites' writers took 24 and 26 s.

**Cause.** A site logs that another is about to save a step before it answers. It gave up on that entry after 1 s, and the caller tried again, for 15 s in all.
Each try proposed a new entry. So a catalog that took over a second for one was never in time, and the step went on unchecked after the 15 s. Later steps waited only for one try, which is why it showed once.
In the simulator, with entries of 1.2 s at one site, a first step at another took 20.6 s. The run's logs are gone, but one overloaded site would stall just the other two.

**Fix.** The entry goes on, and the next try waits for that one. Doubling the wait with each try was built first. It took 4.9 s for an entry of 1.2 s, since the entries that were given up still took their turns.

**Test.** `a_step_waits_for_another_sites_slow_catalog_only_as_long_as_that_takes` in `tests/simulation/site_scenes.py`.
