# A snapshot gives fields past their expiry after a correction

**Status.** Refuted.

**Found by** random histories, once the allowances that had hidden it were taken out of [the reference model](../../checks/histories/README.md).

**How it showed.** One field was corrected at another site, with a later expiry. A snapshot from before the correction still gave its old answer after the first expiry.

**Cause.** The field that the model called expired was no other member's, as was first thought, but the corrected field's old version. It shows with one member too. The correction had lengthened the whole step, as the manual says, and a hidden field expires with its step. The snapshot's answer was the right one. The model allowed this after every call but a correction at another site.

**Fix.** None to the lake. An expiry for each hidden field would free no byte, and would only refuse a snapshot that can be answered. The manual now says that hidden bytes last as long as their step. The model allows that for fields which one call saved at one site for the corrected day.

**Cost.** None.

**Tests.** The last history of `test_a_snapshot_lasts_as_long_as_its_fields` in `tests/simulations/test_model_histories.py`.
