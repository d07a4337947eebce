# A gateway that starts while the clocks are doubted deletes steps early

**Status.** Open.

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

**Fix.** None yet. Take over the nodes' limit in doubt too. Without one, use the steady time less
`note.believed`.

**Tests.** `test_a_gateway_that_starts_in_doubt_expires_nothing_early` in
`tests/operations/test_doubted_clocks.py`, which is expected to fail.
