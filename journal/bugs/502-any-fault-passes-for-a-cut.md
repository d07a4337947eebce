# 502. The judge takes any fault in a site for a cut

**Status:** fixed.

**Found by** a model reviewing the fault checks.

**How it showed.** It passed a superseded step that was served 470 s late, with no link cut.

**Cause.** `Fault.may_part` was true for any fault inside either site. Nothing asked whether the sites had been in touch since.

**Fix.** A fault parts two sites only if it strikes their link, a gateway or the catalog of either, or is an outage. A wrong clock under running processes does not, except with TLS.
A superseded step or a lower attempt is excused only if such faults, with the 20 s after each, fill all the time since the restart. A refused change needs a cut from a site of its own run.

**Cost.** None.

**Tests.** `tests/promises/test_judge_excuses.py` and `test_judge_answers.py`.
