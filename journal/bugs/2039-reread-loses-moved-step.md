# 2039. Reread loses moved step

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** No fault, only a slow link. While a request waits for one site, a step moves between two others (`copy`, `release`), and a field that it does not ask for is withdrawn. `date=all` gives 5 of 6 live steps and is called whole; in the record (seed 107) a range listed the live step as `expired`. With `idle` (no other request at that gateway), the healthy target is called `unreachable`.

**Cause.** `SiteStreams._share_orders` (`gateway/coordinator/site_streams.py`) rereads both sites at their old marks, where the source has lost the step by now. `_open_stream` notes today's `known` for that old result (`Agreement.note` overwrites `_known_then`), so `moves.in_question` passes it. With `idle`: `catch_up` stops after a successful `_share_orders`, so `withdraw_outdated` drops the target instead of reading it again.

**Fix.** A result that is read again counts as being as old as its mark, so the check for moves questions it. That check also runs after orders have been shared.

**Cost.** A listing of the sites in question, in that rare case.

**Tests.** `test_a_step_that_moves_during_a_request_is_delivered` in `tests/cluster/failures/test_one_snapshot_a_call.py`. The same calls in the simulator did not show it.
