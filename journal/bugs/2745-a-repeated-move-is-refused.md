# 2745. A repeated `catalog move` is refused

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The command was killed just after it had written the config. Its repeat failed with "already", so the rest of the manual's script was skipped, and the site stayed paused.

**Cause.** It took a move that was written but not deployed for none.

**Fix.** It asks the gateways. If one has paused for that store and none serves, it writes the bundles again and succeeds. Succeeding always would let the script empty the folders of a working etcd.

**Cost.** None.

**Tests.** `test_a_move_may_add_a_gateway_and_rename_a_node_but_waits_for_all_nodes` in `tests/operations/test_moving_a_catalog.py`.
