# An analyst's second request starved in a queue

**Status.** Fixed. No answer was wrong.

**Found by.** A model testing the lake under stress.

**How it showed.** While a gateway's queue never emptied, the second of an analyst's two requests was neither answered nor refused.

**Cause.** A fair queue's clock moved only to the start of a turn that began. Newcomers all start at the clock, so it stood still, and they all went first. A costly turn starved in the same way.

**Fix.** Each turn that ends moves the clock by its cost, divided by the number of subjects present.

**Tests.** `test_a_stream_of_newcomers_passes_a_turn_only_for_as_long_as_it_costs` in `tests/flow/test_fair_queue.py`.
