# 2125. Step not renewed after key change

**Status.** Open.

**Found by.** A model testing the clients.

**How it showed.** After the provider replaces its signing key, a signed-in writer's `ingest` renews the token and goes on, but each `lake.step` block raises `Unauthorized` and drops its fields, three times in a row.

**Cause.** By reading: `client/write/step.py`: the 401 is read in `_commit` or `_send`, outside `Endpoints._renewing`, and they catch only `Unavailable`.

**Fix.** None has been tried.

**Tests.** `test_a_step_renews_a_refused_token` in `tests/client/test_sound_writes_that_are_refused.py` is expected to fail.
