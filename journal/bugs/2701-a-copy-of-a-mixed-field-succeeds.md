# 2701. A copy of a mixed field succeeds

**Status.** Open.

**Found by.** The reference model, in wide seed 80. It has been seen only in the simulator.

**How it showed.** Lynx has an unnumbered field. While all three sites are cut off, attempt 1 saves the same bytes at Orca, and attempt 2 saves another variable of the step at Kestrel. After the heal, a `copy` of the field to Orca, which already has it, succeeds. It gets `Conflict` if Lynx's field was saved by attempt 1.

**Cause.** Not traced in the source. By [the manual](../../docs/attempts.md#when-the-link-returns), both copies belong to attempt 1, so both are `mixed`, and copying one gets `Conflict`. Lynx's copy may have been left unmarked. Nobody has checked whether a request for that site alone then calls it sound.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** `test_a_copy_is_refused_if_its_unnumbered_source_has_become_mixed` in `tests/simulations/test_histories_with_faults.py` is expected to fail.
