# A subscription that combines fields ends at a step that has too few of them

**Status.** Fixed. The fix of [647](647-event-mean-over-some-members.md) had left it.

**Found by.** A model testing the fixes to subscriptions.

**How it showed.** A subscriber with `reduce="wind-speed"` raised `BadRequest` at a step whose `10u`
had come before its `10v`. One with `ensemble-mean` did so at a step that had only its control. No
fault is needed, and the last release does the same. Once the other fields are there, it can be
started again. If they never come, no subscriber with that `reduce` gets past the step. The promise:
each step is told (B4), and each member that arrives brings the mean of all that are there.

**Cause.** `reductions/planning/members.py` takes a lone component, or fields with no `number`, for
a mistake in the request. It does so even for a partial answer, and `Subscription._take` and the
gateway's `with_results` pass that on.

**Fix.** Such a refusal lists what is lacking in its `missing`, and the event then comes with no
result. A new error code would have changed what older clients raise. A selector whose parameters
can never give a wind speed is refused at once.

**Cost.** A statistic over members of a run that never gets any gives events with no results, where
it was refused.

**Tests.** `tests/cluster/simulations/test_event_results.py`.
