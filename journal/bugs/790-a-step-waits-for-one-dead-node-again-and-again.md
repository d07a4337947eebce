# A step waits for one dead node again and again

**Status.** Fixed, as far as three seeds show.

**Found by.** The simulator, with `--waits --seed 3` on 418ccd6b.

**How it showed.** A step took 1.01 s just after a node lost power, where the limit is 1 s.

**Cause.** Each of the step's three permits waited 0.1 s for that node. By reading, the other 0.65 s were waits for the same node's copy and its entries of the log. Neither permits nor entries looked at whether a node's heartbeat is late.

**Fix.** Both ask such a node last. Seeds 3 to 5 then gave at most 0.49 s for a node's faults. Any change gives a seed another history, so that does not prove that the longest wait is gone.

**Cost.** None.

**Tests.** The last in `tests/catalog/test_log_replicas.py`.
