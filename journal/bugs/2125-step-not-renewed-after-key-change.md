# 2125. Step not renewed after key change

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** After the provider replaces its signing key, a signed-in writer's `ingest` renews the token and goes on, but each `lake.step` block raises `Unauthorized` and drops its fields, three times in a row.

**Cause.** `client/write/step.py`: the 401 is read in `_commit` or `_send`, outside `Endpoints._renewing`, and they catch only `Unavailable`.

**Fix.** A step that is refused as unauthorized is sent again through the call that renews a sign-in.

**Cost.** A step with a token that stays refused is sent once more before it fails.

**Tests.** `test_a_step_renews_a_refused_token` in `tests/client/test_sound_writes_that_are_refused.py`.
