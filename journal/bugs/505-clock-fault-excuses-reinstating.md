# 505. A clock fault or a restart excuses what it cannot cause

**Status:** open.

**Found by** a model reviewing the fault checks.

**How it showed.** In made-up records, one clock fault excused every reinstatement that did nothing, and one node's restart excused 20 s of `unreachable`.

**Cause.** The rules ask neither where nor when the fault was.

**Fix.** None yet.

**Tests.** `test_a_later_clock_fault_elsewhere_does_not_excuse_that` and `test_one_nodes_restart_does_not_explain_a_silent_site_afterwards` in `tests/promises/test_judge_excuses.py`, expected to fail.
