# 2116. Unread log hangs gateway

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Nobody reads a gateway's standard error. After about 180 points it answers nothing, not even the client's health check.

**Cause.** Each line was written on the event loop, and a write to a full pipe waits.

**Fix.** A thread writes the log (`host/log_writer.py`). Up to 16 MiB of lines wait for it. Further ones are dropped, and a line says how many.

**Cost.** A process that is killed may lose the lines of its last moment.

**Tests.** `test_an_unread_log_holds_up_no_request` in `tests/cluster/failures/test_nobody_is_held_up.py`, and `tests/host/test_log_writer.py`.
