# 2114. Silent gateway stops freeing

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** An idle gateway is paused. A run that is saved afterwards still takes all its space 45 s after its expiry. This caution is deliberate, but the manual does not state it.

**Cause.** A silent gateway's last horizon held back all freeing for `request_deadline`.

**Fix.** It holds only what the site had when it fell silent. If it is only cut off from the janitor, its later requests for expiring steps keep snapshots in the catalog.

**Cost.** A request at a gateway that is cut off from the janitor can fail, if it reads a run that was saved during the cut and is then moved away or freed early.

**Tests.** `a_silent_gateway_holds_only_earlier_runs` in `tests/simulation/freeing_scenes.py`.
