# Four histories disagree with the model

**Status.** Open.

**Found by.** The reference model, in the simulator.

**How it showed.** None of them showed a loss.

| Seed | What happens |
| --- | --- |
| 1025, wide | A restart behind a cut hides a mirror's copy, while a higher attempt keeps the original. Subscribers hear nothing at the heal, but get `withdrawn` and `step` once the original is released |
| 1335, wide | After a heal, while a site is closed, fields are called `mixed` that the model takes for sound |
| 3079, wide | With two sites closed, `all` does not put their fields down to `maintenance` |
| 4089 | Expired bytes that were first saved unnumbered come again from attempt 2 on both sides of a cut. Attempt 0's field of the step is called `mixed` |

**Cause.** Not shrunk or traced. The fault may be the lake's or the model's.

**Fix.** None yet.

**Cost.** None.

**Tests.** `test_a_history_that_has_not_been_traced_agrees` in `tests/simulations/test_histories_with_faults.py` is expected to fail.
