# 1140. The judge takes a field on another grid for half a step

**Status.** Fixed. The check was wrong, and the lake right. Two readers who wrote neither have each found so from the record.

**Found by.** The simulator, with seed 98001 on 9cf5783f. `--seconds 32` is enough.

**How it showed.** "Half a step is delivered": a request that named a grid got two variables of a step, with the third listed as expired.

| Second | Call | Result |
| --- | --- | --- |
| 8.1 | Variables 167, 151 and 165 are saved on a regular grid | They expire at 18.1 |
| 19.2 | The step is sent again, with 167 on a HEALPix grid | `saved`, until 29.3 |
| 21.3 | A request for all three **on the regular grid** | 151 and 165. It is marked partial, and lists 167 as expired |
| 22.4, 24.9 and 27.3 | Requests that name no grid | All three |
| 29.5 and later | The same | None |

**Cause.** The judge knew one grid for a key, so it expected the variable on the old one.

**Fix.** The judge reads the grid of the bytes that were acknowledged anew. A request for the old grid must list just that key as expired, and must not get the new field beside the others, which used to pass. Any other request must get it.
Passing every step with `is_rewritten` would have hidden real halves, such as that of seed 1101519.

**Tests.** The last of `tests/promises/test_judge_slips.py`. The reads in seed 98001's record now pass.
