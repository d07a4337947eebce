# A step that is copied, and then expires, between two sites' reads is left out

**Status.** Open. The fix of 225 left it, and the last release does the same.

**Found by.** A model testing the fixes of moves.

**How it showed.** A run's first day was copied to a second site, seconds before it expired at the
first. A request for `date=all` read the target before the copy, and the source after the expiry,
since that link was held back. It lacked that day and was called whole, though the day could be read
at every moment. The promise: an answer is never silently incomplete (B5).

**Cause.** `gateway/coordinator/moves.py` looks only for withdrawals. Expired steps at a run's start
are not missing.

**Fix.** None yet. A result could name the last entry that expired anything asked for. But steps
expire all the time at every site, so that needs [695](695-withdrawals-make-a-site-unreachable.md)
to be fixed first.

**Tests.** `test_a_step_that_is_copied_and_expires_between_two_sites_reads_is_delivered` in
`tests/cluster/simulations/test_reading_while_steps_go.py` is expected to fail.
