# 2200. A restart races a comparison at a heal

**Status.** Open.

**Found by.** The reference model, which allows either outcome.

**How it showed.** An attempt restarts a range while a site is silent, and then sends the bytes that this site has. When the link returns, the site's copy may be spared or hidden.

**Cause.** By reading, `gateway/simulations/reconciling.py` gives an equal field the other site's attempt, whether or not its own site has taken the restart. If that comes first, the restart no longer outranks the field.

**Fix.** None has been tried. A site could take the other's record before it takes any attempts from it.

**Cost.** None.

**Tests.** None shows it yet. `heal` in `checks/histories/spreading.py` allows both orders.
