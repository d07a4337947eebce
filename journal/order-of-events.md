# The order of events, and what a place in them means

**Problem.** Subscribers heard steps out of order ([2002](bugs/2002-resent-step-reorders-later-steps.md),
[2004](bugs/2004-unnumbered-step-overtakes-an-attempt.md), [2014](bugs/2014-forecasts-told-out-of-order.md)),
and a site that lost its log changed what cursors and sequences meant ([2010](bugs/2010-cursor-repeats-after-site-create.md)).

| Option | Why not, or why |
| --- | --- |
| Order only first announcements, and tell later changes as a difference | Not tried. Late subscribers would lose the versions in between, which they are promised |
| Take attempts out of the order | Not tried. They put a restart's withdrawals before its steps |
| **Check each new step against the other logs' next steps** | Chosen. It holds whichever rule picked the step. A first version counted reinstatements too, and broke their order |

The merge still breaks circles between logs case by case, so this does not end that cause.
470 new histories demanded every version but a lower attempt's, and 320 of them had more cuts than usual.
One showed a circle in which an order went before a version that it had hidden, which the merge now never chooses.
Three showed [another bug](bugs/2506-bytes-saved-again-behind-a-cut-never-told.md). In one the model took equal bytes for two versions, and in one a subscriber [waited for a closed site](bugs/1757-refusals-during-a-maintenance.md).

A cursor's part that is ahead at another site does not prove a loss, since a move or a deletion may be on its way.
So the part carries its catalog's mark, and is refused by the same check as a position.
The mark alone was not enough: a cursor that moved in a new federation's first seconds was not refused.
A part without a mark is therefore also checked against the end of its log.
