# 3552. A reinstatement that meets a site's closing is not told

**Status.** Open. The cause is not known, nor whether it is new. The last event was right.

**Found by.** Seed 3559 of [the outside recorder](../an-outside-record-of-attempts.md#ten-more-seeds), at 65368f76.

**How it showed.** A withdrawn field lay only at one site. It was reinstated from 14.6 to 15.6 s, and that site closed at 15.4 s. While it was closed, another site corrected the field, the correction was withdrawn, and a higher attempt saved the rest of the step. The site returned with `--stopped`.
Subscribers heard the field, its withdrawal, the correction and that one's withdrawal. They never heard the reinstatement, nor the withdrawal by which the correction ended it. Seed 812 of the same recorder had a like history.

**Tried.** Four scenes reinstated before or during the maintenance, corrected and withdrew, and ended it with or without `--stopped`. A late subscriber got all six events in each. So the race with the closing, the higher attempt or a live subscriber is needed too.

**Tests.** None yet.
