# A step that is copied, and then expires, between two sites' reads is left out

**Status.** Fixed. The fix of 225 had left it, and the last release does the same.

**Found by.** A model testing the fixes of moves.

**How it showed.** A run's first day was copied to a second site, seconds before it expired at the
first. A request for `date=all` read the target before the copy, and the source after the expiry,
since that link was held back. It lacked that day and was called whole, though the day could be read
at every moment. The promise: an answer is never silently incomplete (B5).

**Cause.** `gateway/coordinator/moves.py` looks only for withdrawals. Expired steps at a run's start
are not missing.

**Fix.** A result names the last entry that hid or expired anything asked for. Unless the entry
gateway knew of that entry before it asked the other sites, it checks their results as in
[695](695-withdrawals-make-a-site-unreachable.md). It knows a site's log as far as the last result
from there, and only within one era, since a restored log uses its numbers again.

**Cost.** One more round trip, for a listing, if a request reaches steps of a stream that has expired
any since this gateway last read that site.

**Tests.** `test_a_step_that_is_copied_and_expires_between_two_sites_reads_is_delivered` in
`tests/cluster/simulations/test_reading_while_steps_go.py`, and `tests/gateway/test_moves.py`.
