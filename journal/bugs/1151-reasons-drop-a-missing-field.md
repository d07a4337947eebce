# 1151. Giving reasons drops a missing field from the list

**Status.** Fixed.

**Found by.** Random histories, seed 82520.

**How it showed.** A field had expired at two sites, and one of them had another part of its step. After a correction, the partial answer no longer listed that field.

**Cause.** The answer is judged again for each reason. A key that had gone from several series was left in only one of them, but it was due because of another.

**Fix.** A key's reason is given to every series from which it has gone.

**Tests.** `test_a_correction_does_not_take_an_expired_half_of_its_step_off_the_list` in `tests/simulations/test_model_histories.py`.
