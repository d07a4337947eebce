# Clocks that were ahead across a restart deleted steps early

**Status.** Fixed.

**Found by.** A model testing the known weak points.

**How it showed.** A site restarted with two of three machines 50 minutes ahead, for 15 s. Ten steps with 39 minutes to live were deleted.

**Cause.** The time for expiry lived only in memory. With every process restarted, a jump of under an hour was taken for an outage, and believed.

**Fix.** Nothing can tell the two apart, so both count as a jump. The catalog's note of the time now says how far expiry was behind, and is written every 20 s. A gateway that finds no count at the nodes goes on from the note, and catches up by 1%. `accept-clocks` ends the lag at once. A site of format 3 cannot record a lag, so it writes no routine note while it has one.

That alone also delayed expiry after a restart without a reboot, where the lake can know better, and a test that forbade this had been replaced. So the note also has its writer's boot and monotonic clock, which tell its age until that machine reboots. Where that or a node's count is known, the clocks are believed only 2 s beyond it.

**Cost.** After an outage in which the gateways' machines rebooted, steps expire late by its length, which shrinks by 36 s an hour. After a reboot, a gap of under a minute is believed, so a step can still go that much early. Nothing tells it from the reboot's own length, and doubting it would make every power cut delay expiry, which the promise check forbids. The log gets 4,320 entries a day.

**Since then.** No gap is believed after a reboot, and expiry stays a minute behind any step forwards. See [the last minute](../the-last-minute.md).

**Tests.** `tests/membership/test_clocks.py`, and in it `test_half_a_minute_s_jump_across_a_start_expires_nothing_early`.
