# A drain never ends if its stripes need a narrower code while sealing is off

**Status.** Fixed. No data is lost. The fix for [raised copies](670-settle-never-returns-without-sealing.md) left it.

**Found by.** A model testing the operator's tools.

**How it showed.** The manual removes a node with `drain` and `settle`. A site of four nodes had sealed its fields as 2+2, and then turned `sealing` off. `drain` accepted a node, and `settle` said `1 volume to check or copy` until its timeout, of which it has none by default. Status gave no reason. A site that went from nine nodes to three did the same. With sealing on, both settled in seconds.

**Cause.** No node is left to take the draining shard, so the stripe must be sealed again with a narrower code. `why_copies_stay_missing` in `cli/operating/status.py` knows only of stripes that lack parity.

**Fix.** `settle` fails, and status says `STOPPED`, if a stripe on a draining node has more shards than nodes are left and `sealing` is off.

**Cost.** Status goes through a draining node's volumes.

**Tests.** `tests/operations/test_draining_without_sealing.py`.
