# 302. A joined view switches to the other run

**Status:** fixed.

**Found by** a model testing the clients.

**How it showed.** With the preferred run's site cut off, a view gave the other run's values, unmarked.

**Cause.** Each read sent the `join` again, as a partial request, and any row for the right time was accepted.

**Fix.** The join is settled once, when the view is opened. Reads then name each run by its stored keys, so no other can stand in.

**Cost.** None.

**Tests.** `tests/gridded/test_lazy_drawn.py`.
