# If half the machines that answer are slow, their time becomes the site's

**Status.** Fixed.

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

**Fix.** A jump is accepted, by an operator or after its wait, only while a majority of all machines are within an hour of one of them.

**Cost.** With one of two clocks slow, nothing expires until it is mended, and status says `CLOCKS`.

**Tests.** `test_accepting_the_clocks_keeps_the_time_that_status_shows` in `tests/operations/test_doubted_clocks.py`, and `test_one_slow_machine_of_two_never_sets_the_site_s_time` in `tests/membership/test_clocks.py`.
