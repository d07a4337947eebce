# 2834. A drain returns after it was undone

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A drained node started on an empty disk while the log was slow. `drain --undo` succeeded, and the node was drained again in 7 of 8 tries.

**Cause.** The gateway passed the node's drain on to its new disk from a view that lacked the undo.

**Fix.** The catalog takes such a drain only while the one that it comes from still stands.

**Cost.** None.

**Tests.** `an_undo_holds_though_an_empty_disk_enrols_meanwhile` in `tests/simulation/drain_scenes.py`.
