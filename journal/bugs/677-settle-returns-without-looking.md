# `settle` returns without having looked

**Status.** Fixed.

**Found by** a test of 107 that failed once on a loaded machine.

**How it showed.** `settle` printed "Settled." while stripes lacked parity. It would have done so with a node down too, and a rolling restart would then have gone on to the next machine.

**Cause.** Its two seconds of calm counted from the command's start. If importing the client and connecting took that long, it never asked for the status. One slow look could end it in the same way.

**Fix.** It ends only after looks that found nothing, the first and last of which began at least 1.5 s apart.

**Cost.** None.

**Tests.** `tests/operations/test_settle.py`.
