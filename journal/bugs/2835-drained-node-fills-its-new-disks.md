# 2835. A drained node's new disks take fields

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A drained node was renamed, or given a list of disks in place of its folder. The disks that it got afterwards took new fields, and `settle` passed.

**Cause.** A new disk was drained only if its node's present name was.

**Fix.** Each disk notes whether it was drained with its whole node, and a new disk follows the node's other disks.

**Cost.** None.

**Tests.** `new_disks_are_drained_with_a_node_that_has_changed_its_names` in `tests/simulation/drain_scenes.py`.
