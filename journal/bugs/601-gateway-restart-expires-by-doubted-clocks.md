# A gateway that starts while the clocks are doubted deletes steps early

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The promise is that a field stays until its expiry, that no step expires because
of a jump that status calls `CLOCKS`, and that a smaller jump reaches expiry at once only if the
gateway and all nodes have restarted. Ten steps were saved for 40 minutes. All clocks stepped 50
minutes ahead, twice, and status said `CLOCKS`. The gateway alone was restarted. All ten expired,
and their files were deleted, while status still said that no step expires because of the jump. One
step of 59 min 50 s does the same if the gateway is down for 20 s, since the outage and the age of
the last note count towards the hour. Without the restart nothing expires.

**Cause.** `SiteClock._move_expiry_limit` in `membership/clocks.py` leaves `_expiry_limit` as None
if a gateway starts while `note.jump` is set, though the nodes still have the limit. `surely_passed`
then gives the steady time, which includes the small jumps that were believed before.

**Fix.** A gateway that starts always takes the time for expiry from the nodes, or else from [the catalog's note](111-clocks-ahead-across-a-restart.md).

**Cost.** None beyond that fix's.

**Tests.** `test_a_gateway_that_starts_in_doubt_expires_nothing_early` in `tests/operations/test_doubted_clocks.py`.
