# A series of withdrawals at two sites makes reads call a site unreachable

**Status.** Fixed. The fix of 225 had caused it.

**Found by.** A model testing the fixes of moves.

**How it showed.** A run was held at two sites, 20 ms apart. Four threads withdrew its days one by
one, at both. With no fault, 3 of 40 reads of `date=all` listed a site as `unreachable`, and 16 of
83 did for a mirrored run. None did with one thread, or in the last release. No answer was wrongly
called whole. The promise: a missing entry's reason is true (Q9).

**Cause.** `gateway/coordinator/moves.py` has a site read again if another shows a new withdrawal.
If both sites keep withdrawing, each round shows new ones at both. After `CATCH_UPS` rounds,
`answer.py` leaves one site out.

**Fix.** A result that is in question is no longer replaced. The site is asked for a listing, and the
first result stands unless the site has since gained fields at times that the answer lists as gone.
A listing's own withdrawals put nothing else in question, so only a real move leads to another round.
See `gateway/coordinator/agreement.py`. A site is still left out if steps are moved both to it and
from it in each of five rounds, or to it while another site's broken stream is read anew.

**Cost.** None: the listing takes the place of a second read.

**Tests.** `test_no_site_is_unreachable_while_days_are_withdrawn_at_two_sites` in
`tests/cluster/simulations/test_reading_while_steps_go.py`, and `tests/gateway/test_moves.py`.
