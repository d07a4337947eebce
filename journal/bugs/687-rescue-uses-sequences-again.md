# A run's sequences are used again after a rescue

**Status.** Fixed. So is [a run that was lost whole](227-late-retry-undoes-a-withdrawal.md).

**Found by.** A model testing the operator's tools.

**How it showed.** If a rescue may have lost steps, the subscription ends with an error, and the report says that no sequence number is used twice. A subscriber with a selector had heard five steps, and a rescue lost the last two. The writer, which names no stream, saved four more. Resuming with `after=5` gave only the last two of those, as 6 and 7, and no error. Resuming from the position, or by the stream's name, got `Conflict`. This is the lead that [an earlier page](227-late-retry-undoes-a-withdrawal.md) could not reproduce.

**Cause.** The rescue ends the stream, and `_unterminated` in `gateway/writing/committing/steps.py` sends later steps to a side stream. A selector's events are numbered through all the run's streams, so these take the numbers of the lost steps. A plain number carries no mark of the catalog, and only a subscription by name ends with its stream.

**Fix.** A sequence gets `Conflict` if it counts a change that came after those of a log which a rescue has ended.

**Cost.** Such a run's later steps can be resumed only by position or cursor. A withdrawal in the ended log itself can still take a lost step's number.

**Tests.** `test_resuming_by_a_sequence_that_a_rescue_lost_skips_nothing` in `tests/cluster/failures/test_after_a_rescue.py`.
