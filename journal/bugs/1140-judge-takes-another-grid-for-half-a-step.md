# 1140. The judge takes a field on another grid for half a step

**Status.** Open. The check is wrong, and the lake is right.

**Found by.** The simulator, with seed 98001 on 9cf5783f. `--seconds 32` is enough.

**How it showed.** "Half a step is delivered": a request that named a grid got two variables of a step, with the third listed as expired.

**Cause.** The step had expired, and the writer's `contradict` then saved it anew with that variable on another grid. The judge knows one grid for a key, so it expects the variable on the old one. [The record](../open-seeds.md#seed-98001) shows each call.

**Fix.** None yet. The judge should know the grid of the bytes that were saved anew. It should then demand that a request for the old grid lists just that key as expired, and that any other request gets it.
Passing every step with `is_rewritten` would be an excuse, and would hide real halves.

**Cost.** A seed may fail for no fault of the lake.

**Tests.** None.
