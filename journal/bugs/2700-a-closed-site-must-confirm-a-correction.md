# 2700. A closed site must confirm a correction

**Status.** Open.

**Found by.** The reference model, in wide seed 129. It has been seen only in the simulator.

**How it showed.** Lynx has one variable of a run, and is in maintenance. Kestrel has none of the run, and is cut off. A writer corrects another variable, which only Orca has, and gets `Unavailable`: "the correction is saved, but lynx did not confirm it". Nothing was seen to be lost.

**Cause.** Not traced in the source. A closed site's extensions are kept at the sites in service, so the lake may be waiting for Kestrel in Lynx's name.
The lake is wrong, and not the model. In [maintenance](../../docs/maintenance.md#while-it-lasts), corrections go on, and only extensions and moves of cursors need every site in service. No known writer is silent, and Lynx has no copy of the field.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** `test_a_correction_succeeds_beside_a_closed_writer_and_a_silent_bystander` in `tests/simulations/test_histories_with_faults.py` is expected to fail.
