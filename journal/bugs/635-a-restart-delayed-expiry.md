# A restart of the whole site delayed expiry, though no machine had rebooted

**Status.** Fixed.

**Found by.** A model testing [the fix for clocks that are ahead across a restart](111-clocks-ahead-across-a-restart.md), which caused it.

**How it showed.** A step was saved for 85 s, and all the site's processes were stopped for 70 s. The step was still there after 110 s, where 69555ef5 expired it after 86. Such delays add up, and fade by only 36 s an hour. The test that forbade this had been replaced by one with an outage of 30 s instead of 30 minutes, and its model had been given an extra first step, without which another test failed too.

**Cause.** Every outage counted as a jump of the clocks. But the monotonic clock tells the two apart until the machine reboots.

**Fix.** From format 4 on, the catalog's note of the time has its writer's boot and monotonic clock. A gateway in the same boot adds the note's age to the time for expiry. After a reboot nothing can tell, and expiry is late as before.

**Cost.** About 50 bytes in each note.

**Tests.** `test_short_outages_that_are_days_apart_delay_nothing` in `tests/membership/test_clocks.py`, as it was on 69555ef5. The test of small jumps now runs with and without a reboot. In the simulator, a machine reboots only at a power cut.
