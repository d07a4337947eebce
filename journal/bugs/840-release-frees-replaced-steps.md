# `release` frees replaced steps that no other site has

**Status.** Fixed. It was never released.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A step at Lynx was replaced by a higher attempt at Orca, and its date was released at Lynx. The snapshot that could have undone the attempt was then refused.

**Cause.** A release freed every named step with no field left, as `withdraw` with `free` does. But nobody had verified a copy of those fields.

**Fix.** It frees only steps from which it took a field.

**Tests.** `test_a_release_leaves_replaced_steps_for_their_snapshots` in `tests/simulations/test_versions.py`.
