# 109. A correction undoes an extension

**Status:** fixed.

**Found by** a model that checked a record of clients' requests.

**How it showed.** `extend` counted twelve steps while a job corrected them. The step that was being corrected expired at its old time (B1, M12).

**Cause.** The correction read the old field's expiry once, before its commit. The extension looked for holders once, before it lengthened.

**Fix.** Both look again after they act, so at least one sees the other. A saved correction asks every holder until when it keeps the fields that were hidden, and lasts as long (`outlasting.py`).
If one does not confirm, the writer gets 503, and the repeat asks again. `extend` repeats while it finds a shorter expiry, at most three times.

**Cost.** Up to two more round trips for a correction, and one for `extend`. For a writer that gives up after that 503, see [1774](1774-unconfirmed-correction-shortens-an-expiry.md).

**Tests.** `tests/simulations/test_lasting.py` and `tests/cluster/simulations/test_amending.py`.
