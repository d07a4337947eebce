# 2056. Child forked while pickling hangs

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A child that is forked while another thread pickles a lazy view, or calls `read_only`, hangs for good when it pickles a view itself. The window is one call to the gateway.

**Cause.** `client/net/gateways.py`, `for_reading` holds `_read_tokens_lock` over a network call, and nothing resets that lock at a fork.

**Fix.** Each process has its own lock.

**Cost.** None.

**Tests.** `test_a_child_that_is_forked_during_a_pickle_can_pickle` in `tests/client/test_in_a_program.py`.
