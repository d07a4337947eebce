# 1040. A snapshot lists fewer gaps after a restart

**Status.** Fixed.

**Found by.** Random histories, seed 62643.

**How it showed.** A restart covered a variable's only step, which had expired. An earlier snapshot then listed one gap fewer than it had when it was taken.

**Cause.** The restart emptied the variable's schedule but hid nothing, so no stream had changed. A snapshot looks for an earlier schedule only where a stream has changed since.

**Fix.** A restart that resets a schedule marks the variable's stream as changed, as a declaration does.

**Tests.** `test_a_snapshot_keeps_its_gaps_once_a_restart_covers_only_expired_steps` in `tests/simulations/test_model_histories.py`.
