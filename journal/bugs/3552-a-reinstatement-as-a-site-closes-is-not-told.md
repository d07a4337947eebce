# 3552. A reinstatement that meets a site's closing is not told

**Status.** Fixed. The last event was always right.

**Found by.** Seed 3559 of [the outside recorder](../an-outside-record-of-attempts.md#ten-more-seeds), at 65368f76.

**How it showed.** A withdrawn field lay only at one site. It was reinstated from 14.6 to 15.6 s, and that site closed at 15.4 s. While it was closed, another site corrected the field, the correction was withdrawn, and a higher attempt saved the rest of the step. The site returned with `--stopped`.
Subscribers heard the field, its withdrawal, the correction and that one's withdrawal. They never heard the reinstatement, nor the withdrawal by which the correction ended it. Seed 812 of the same recorder had a like history.

**Wrong guesses.** The race with the closing, the higher attempt and a live subscriber were suspected, since four scenes without them passed. None matters. The record shows that both other sites were stopped when the site returned, which no scene had tried.

**Cause.** A site that returns takes the facts that it missed one by one, in the order of their stamps. This one heard nobody until it was serving again, and so took them together. Orders that come together are obeyed by rank, and a correction's has none. So it ended the field while that was still withdrawn, which logs nothing, and the reinstatement then found nothing to bring back.

**Fix.** News with more than one order is always taken in turns. Sorting the orders by stamp would have been shorter, but stored entries must keep their effect.

**Cost.** A site that is behind logs an entry for each change of kind among the orders, and not one for all.

**Tests.** `a_site_that_returned_alone_tells_each_order_that_it_missed` in `tests/simulation/event_scenes.py`. It gave three of the five events before the fix.
