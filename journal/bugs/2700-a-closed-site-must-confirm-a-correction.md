# 2700. A closed site must confirm a correction

**Status.** Not a bug of the lake. The model has yet to follow.

**Found by.** The reference model, in wide seed 129. It has been seen only in the simulator.

**How it showed.** Lynx has one variable of a run, and is in maintenance. Kestrel has none of the run, and is cut off. A writer corrects another variable, which only Orca has, and gets `Unavailable`: "the correction is saved, but lynx did not confirm it". Nothing was seen to be lost.

**Cause.** The correction has a later `expires` than Lynx's part of its step, and [must lengthen that](../../docs/changes.md#expiry). An extension of a closed site's field is kept at every site in service, so it needs Kestrel. The error names Lynx, for which Kestrel did not answer.

**Fix.** The manual now says that such a correction counts as an extension. Acknowledging it anyway would be unsafe: Lynx could end its maintenance by hearing Kestrel alone, and let its part of the step expire.

We tried to give the model this rule, and took it back. The manual says that the call "may or may not count", which is two outcomes. The ledger also had to excuse the replaced field, and the call's dry run succeeds though the call is refused.

**Cost.** None.

**Tests.** `a_correction_that_lengthens_a_closed_sites_field_needs_every_site_in_service` in `tests/simulation/correction_scenes.py`. `test_a_correction_succeeds_beside_a_closed_writer_and_a_silent_bystander` in `tests/simulations/test_histories_with_faults.py` is expected to fail until the model has the rule.
