# 2660. Leads that were not followed

**Status.** Open. Some may not be faults.

**Found by.** Models testing the clients, the core and the operator's tools.

**How it showed.** Each was seen once or only read in the code, and none has a script.

- A new client at a lake of 0.4 misdated a period of a total in two stages. It once gave `partial=False` with `whole=False`, for `overall-total` with `step=6`. Neither showed in 76 requests after the fix of 2622.
- `2d-mean/overall-mean` with `step=6` and a `month` gives 250.65, where 0.4 gives 251.54. In a like case the manual gives today's value, by the fix of 2095.
- A partial answer's snapshot later came back whole.
- A restored site accepted a revoked token for a moment.
- A `drain --undo` was undone as an empty disk enrolled, but not in 130 further tries.
- A rescue's file with fields of two attempts was refused whole.
- By reading, repair never reads back what it wrote, and a journal that cannot be verified may stop scrubbing.

**Cause.** Not known.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** None.
