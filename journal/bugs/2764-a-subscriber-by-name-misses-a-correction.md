# 2764. After a rescue, a subscriber by name misses a correction

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Another site had a copy of a rescued run. A subscriber to the run's name heard a corrected field as `withdrawn`, and then neither the correction nor an error.

**Cause.** The correction went under `NAME.side1`, which a name does not follow. The subscriber was refused only if every site's log had ended.

**Fix.** It also gets `Conflict` once the rescued site has saved anything under the next name, and is told to follow `source=NAME`. Refusing as soon as any log has ended would stop the subscribers of a job that writes elsewhere, and only has a mirror at the rescued site.

**Cost.** Such a subscriber must change to a selector.

**Tests.** `test_a_subscriber_by_name_is_refused_once_it_would_miss_a_correction` in `tests/cluster/failures/test_writing_after_a_rescue.py`.
