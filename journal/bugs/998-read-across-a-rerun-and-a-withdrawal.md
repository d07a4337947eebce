# A read across a rerun and a withdrawal has half of the old step

**Status.** Fixed. The fix of [770](770-withdrawal-at-two-sites-seen-half-done.md) caused it, and it was never released.

**Found by.** Reading, during the fix of [995](995-withdrawal-races-a-rerun.md).

**How it showed.** One site was read, one of a step's fields was replaced there, and the step was withdrawn. A second site was read after that. The answer had only the replaced field.

**Cause.** The first site was read again at its first mark, with the withdrawal but without the upload before it.

**Fix.** A site refuses that second read if an upload changed a withdrawn step in between, and is then read afresh.

**Tests.** `a_read_across_both_calls_has_a_state_that_there_was` in `tests/simulations/races.py`.
