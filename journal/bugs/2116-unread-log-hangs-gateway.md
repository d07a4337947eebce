# 2116. Unread log hangs gateway

**Status.** Open.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Nobody reads a gateway's standard error. After about 180 points it answers nothing, not even the client's health check.

**Cause.** By reading: `log_as` and `log_facts` in `host/process.py` write on the event loop.

**Fix.** None has been tried.

**Tests.** `test_an_unread_log_holds_up_no_request` in `tests/cluster/failures/test_nobody_is_held_up.py` is expected to fail.
