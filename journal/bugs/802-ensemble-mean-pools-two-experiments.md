# An ensemble's mean pools two experiments if their members' numbers differ

**Status.** Fixed. The release has it too.

**Found by.** A model testing the fixes of the clients and of tokens.

**How it showed.** One `expver` has members 1 and 2, and another 3 and 4. `ensemble-mean` of both gave one series of all four, with no `expver`. If they shared a number, it gave a mean for each.

**Cause.** `_following` in `reductions/planning/members.py` drops every key that a member's number decides.

**Fix.** Under a statistic over `number`, an `expver` that has several members is an ensemble of its own. Members that each have their own `expver` are pooled as before.

**Cost.** To pool an ensemble that was extended under a new `expver`, add `join=expver`. The plan needs format 4.

**Tests.** `tests/reductions/test_two_runs.py`.
