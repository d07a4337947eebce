# A series of withdrawals at two sites makes reads call a site unreachable

**Status.** Open. The fix of 225 caused it.

**Found by.** A model testing the fixes of moves.

**How it showed.** A run was held at two sites, 20 ms apart. Four threads withdrew its days one by
one, at both. With no fault, 3 of 40 reads of `date=all` listed a site as `unreachable`, and 16 of
83 did for a mirrored run. None did with one thread, or in the last release. No answer was wrongly
called whole. The promise: a missing entry's reason is true (Q9).

**Cause.** `gateway/coordinator/moves.py` has a site read again if another shows a new withdrawal.
If both sites keep withdrawing, each round shows new ones at both. After `CATCH_UPS` rounds,
`answer.py` leaves one site out.

**Fix.** None yet. A withdrawal at every site is no move, but a stored hiding does not say which
kind it was. Or keep a site's first result if the second shows that it has gained nothing.

**Tests.** `test_no_site_is_unreachable_while_days_are_withdrawn_at_two_sites` in
`tests/cluster/simulations/test_reading_while_steps_go.py` is expected to fail.
