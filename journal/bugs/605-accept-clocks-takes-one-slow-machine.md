# If half the machines that answer are slow, their time becomes the site's

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** The promise is that one machine's wrong clock expires no field. A site had two
machines that answered, either of two or of three. One clock fell 30 days behind. Status said
`CLOCKS`, and the `time` in its JSON was right. The help of `accept-clocks` says to check just that,
but the command set the site's time 30 days back. The same happened with no operator once
`keep_aside` had passed. An expired token then worked again, and steps saved with `expires="28d"`
got an expiry two days in the past. They were deleted once the clock was mended and believed. With
all three machines up, nothing happens.

**Cause.** `accept_clocks` in `gateway/upkeep/catalog/timekeeping.py` and `SiteClock.judged` take
`passed_by_most`, which in a tie is the slower clock. That is safe for expiry, but not as the site's
time. Status reports `now()`, which is another time, and its text shows no time at all.

**Fix.** None yet. Count a jump back only if a majority of all machines have made it. Have
`accept-clocks` refuse while the machines disagree, and have status print the time that it would
accept.

**Tests.** `test_accepting_the_clocks_keeps_the_time_that_status_shows` in
`tests/operations/test_doubted_clocks.py`, which is expected to fail.
