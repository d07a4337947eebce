# The grace after a rescue rests on one machine's clock

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** One machine's wrong clock expires no field, and after a rescue every live step is kept for `keep_aside`. A rescue lost an extension of one year, and ran with a clock that was four days slow. The steps expired at their old time, seconds later, and the extension could not be repeated. With a right clock it could. By the code, a fast clock keeps every step of the site that much too long.

**Cause.** `_rescue` in `cli/operating/rescue.py` counts `spared_until` from `time.time()`, and not from the vote of the site's machines.

**Fix.** The grace is counted from `nodes.now()`, the vote of the machines that the rescue has just heard.

**Cost.** None.

**Tests.** `test_the_grace_after_a_rescue_does_not_rest_on_one_clock` in `tests/cluster/failures/test_after_a_rescue.py`.
