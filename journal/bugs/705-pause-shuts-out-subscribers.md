# A paused gateway admits no subscriber for as long again

**Status.** Fixed.

**Found by.** Random histories in the simulator.

**How it showed.** A gateway that was paused during a subscriber's turn served no subscriber for as long again after it went on.

**Cause.** The turnstile rests for as long as a turn took by the clock.

**Fix.** It rests for a second at most.

**Cost.** None.

**Tests.** `tests/flow/test_workshop.py`.
