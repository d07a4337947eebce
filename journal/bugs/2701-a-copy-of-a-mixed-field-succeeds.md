# 2701. A copy of a mixed field succeeds

**Status.** Fixed.

**Found by.** The reference model, in wide seed 80. It has been seen only in the simulator.

**How it showed.** Lynx has an unnumbered field. While all three sites are cut off, attempt 1 saves the same bytes at Orca, and attempt 2 saves another variable of the step at Kestrel. After the heal, a `copy` of the field to Orca, which already has it, succeeds. It gets `Conflict` if Lynx's field was saved by attempt 1.

**Cause.** A field was marked only when a higher attempt's claim arrived, and an unnumbered one never is. Lynx's copy got its number later, from the comparison, so a request for that site called it sound.

**Fix.** A field that gains a number from an equal one is checked against all the run's claims, as a reinstated field is.

**Cost.** None.

**Tests.** `test_a_copy_is_refused_if_its_unnumbered_source_has_become_mixed` in `tests/simulations/test_histories_with_faults.py`.
