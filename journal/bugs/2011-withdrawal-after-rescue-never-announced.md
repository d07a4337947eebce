# 2011. Withdrawal after rescue never announced

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** After a rescue, a new subscriber follows a run by a selector. A step from before the rescue is withdrawn, and another is reinstated. The subscriber hears of neither, gets no error, and goes on getting new steps. A correction likewise comes with no `withdrawn` before it. These are the very calls that catalog.md tells the operator to repeat.

**Cause.** `log_hidden` and `log_reinstated` in catalog/simulations/numbering.py log nothing for an ended stream. `Follower._refuse_if_ended` in gateway/following/follower.py ends only subscriptions by name.

**Fix.** In format 6, a simulation that a rescue has ended still logs withdrawals and reinstatements. It notes where it ended, and a later sequence is refused.

**Cost.** None.

**Tests.** `test_a_withdrawal_after_a_rescue_is_told` in `tests/cluster/simulations/test_events_after_a_loss.py`.
