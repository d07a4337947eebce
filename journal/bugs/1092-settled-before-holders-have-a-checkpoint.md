# 1092. A site looks settled before new holders have a checkpoint

**Status:** fixed. It was in no release.

**Found by** [breaking the full site](../breaking-the-full-site.md).

**How it showed.** The config named three other holders, and status at once showed no repair waiting. The power was then cut, and the store and the old holders' records were destroyed. The site refused every call, and asked for a rescue.

**Cause.** New holders lack the earlier entries until the next checkpoint. The janitor counted that debt only at its next turn, up to a heartbeat later.

**Fix.** The debt counts from the entry that names them.

**Tests.** `tests/gateway/test_checkpointing.py`.
