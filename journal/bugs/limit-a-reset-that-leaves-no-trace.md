# Limit: a running total's reset can leave no trace

**Status:** no fix is possible.

**Found by** a model reviewing the statistics.

**How it shows.** A running total stands at 2 mm, is reset, and reaches 5 mm by the next step. The lake gives 3 mm for that step, where 5 mm fell.

**Why no fix is possible.** If the message's period does not show the reset, its bytes are those of a run that was not reset and had 3 mm.
The same input cannot give two answers.

**What still holds.** A reset that the periods state is taken into account, and a total that falls is noticed.

**In the manual:** [what the promises assume](../../docs/promises.md#what-no-lake-can-know).
