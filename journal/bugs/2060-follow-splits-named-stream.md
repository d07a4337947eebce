# 2060. Follow splits named stream

**Status.** Fixed. Open: a dead job's short last step is now saved if another run follows it in the pipe.

**Found by.** A model testing the clients.

**How it showed.** A coupled model (`stream=oper` and `wave`) is piped into `ingest --follow --stream NAME`. The first component's half of the step is saved and announced, the other gets `Conflict`, and no `last-step` file keeps it. With `--attempt`, it exits with 0, and each step is saved and announced in two halves (6 events for 3 steps). Without `--follow` the steps are whole.

**Cause.** `client/write/following.py`, `follow` keys `begun` by the default name from `grib.peek` and is never told `--stream`, where `ingest` uses `options.stream or name`.

**Fix.** With a `stream`, all of a pipe's keys are one simulation.

**Cost.** None.

**Tests.** `test_follow_saves_a_coupled_model_s_steps_whole` in `tests/client/test_in_a_program.py`.
