# 2060. Follow splits named stream

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A coupled model (`stream=oper` and `wave`) is piped into `ingest --follow --stream NAME`. The first component's half of the step is saved and announced, the other gets `Conflict`, and no `last-step` file keeps it. With `--attempt`, it exits with 0, and each step is saved and announced in two halves (6 events for 3 steps). Without `--follow` the steps are whole.

**Cause.** `client/write/following.py`, `follow` keys `begun` by the default name from `grib.peek` and is never told `--stream`, where `ingest` uses `options.stream or name`.

**Fix.** With a `stream`, simulations share the step of a time, and only one that has fields in a step can end it. Taking all keys for one simulation failed: the first field of another run then saved a dead job's half step unchecked.

**Cost.** None.

**Tests.** `test_follow_saves_a_coupled_model_s_steps_whole` in `tests/client/test_in_a_program.py`, and `test_another_run_in_the_stream_saves_no_half_step_of_a_dead_job` in `tests/cli/test_following.py`.
