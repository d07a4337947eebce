# 2762. Equal bytes beside a moved step are told twice

**Status.** Fixed.

**Found by.** A model testing the clients. The fix of [2506](2506-bytes-saved-again-behind-a-cut-never-told.md) caused one of its two cases.

**How it showed.** A step was moved to a second site. Behind a cut, a third saved the same bytes, and one of the two expired before the cut healed. Subscribers got the step again as a `backfill`.

**Cause.** A version was taken to end when its original did, though it lived on in the copy.

**Fix.** The subscriber's gateway also gets the checksums and lifetimes of copies. It compares them as soon as one of the two has expired.

**Cost.** None beyond that of 2506.

**Tests.** `equal_bytes_beside_a_moved_step_are_no_news_after_the_expiry_of` in `tests/simulation/event_scenes.py`.
