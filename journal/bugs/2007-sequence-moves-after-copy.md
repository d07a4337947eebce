# 2007. Sequence moves after copy

**Status.** Fixed.

**Found by.** A model testing the rules across sites.

**How it showed.** A subscriber follows one variable, and resumes from its last `sequence`. Once a partial copy of the run has been completed, that number names an earlier step. Resuming is not refused, and finished steps come again. Resuming by sequence gave other events in 12 of 34 random histories.

**Cause.** `gateway/following/merging.py`, `changes`, gives a sequence to every change that the selector does not fit, even to a copy. `Count.go_on` in `counting.py` counts those anew, and checks the order only of changes with events.

**Fix.** A copy that the selector does not fit has no sequence, unless it was made in format 5. Every change that has one is checked for its order, as if it had been saved no earlier than the selector came to fit its log. A sequence is also refused if a site of the run has left or lost its log.
A first fix counted no such copy, so a sequence from format 5 [skipped steps](2500-old-sequence-skips-steps.md).

**Cost.** More sequences are refused. Positions are not.

**Tests.** `test_a_sequence_keeps_its_meaning_after_a_copy` in `tests/cluster/simulations/test_events_across_sites.py`.
