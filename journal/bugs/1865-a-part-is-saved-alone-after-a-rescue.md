# 1865. A part is saved alone after a rescue

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** `ingest(part=0, of=2)` was `saved` at once, so half a step was readable and announced.

**Cause.** Parts of an ended stream went straight to the commit, which was expected to refuse them. It refuses only `step` and named streams, and gives other uploads a side stream.

**Fix.** One function, `is_ended`, says whether a writer is refused. Other parts wait as usual, and a step counts as saved if any continuation of its stream has it.

**Cost.** None.

**Tests.** `tests/cluster/failures/test_writing_after_a_rescue.py`.
