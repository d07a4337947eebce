# A takeover shortens a step's expiry

**Status.** Fixed.

**Found by.** A model testing the writers' clients.

**How it showed.** A step that was kept for 1,000 days was sent again with `attempt=2`, with or without `replace`. The new fields had the default expiry, and the old ones stayed hidden.

**Cause.** Only a correction inherited an expiry.

**Fix.** Without `expires`, a takeover's step gets the later of its own expiry and that of the hidden fields at any site. Treating it just as a correction would have cut the default expiry down to a short-lived field's. An attempt that gives `expires` gets what it asks for.

**Cost.** Such fields are kept longer. Unlike a correction, a takeover does not ask again after its commit, so it can miss an `extend` that overlaps it.

**Tests.** `test_a_takeover_lasts_as_long_as_what_it_hides` in `tests/cluster/simulations/test_what_a_takeover_keeps.py`.
