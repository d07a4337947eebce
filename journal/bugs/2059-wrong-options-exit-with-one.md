# 2059. Wrong options exit with one

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** `ingest --fields` without `--follow`, `--follow --replace`, and `subscribe --after --cursor` exit with 1, and not with 2. A job script takes them for failures that it may try again.

**Cause.** `cli/data/ingest.py`, `ingest` and `client/read/subscription.py`, `Subscription` raise `BadRequest` where a usage error is due.

**Fix.** The commands raise a usage error.

**Cost.** None.

**Tests.** `test_options_that_clash_exit_with_two` in `tests/client/test_in_a_program.py`.
