# 2200. A restart races a comparison at a heal

**Status.** Fixed.

**Found by.** The reference model, which allowed either outcome.

**How it showed.** An attempt restarts a range while a site is silent, and then sends the bytes that this site has. When the link returns, the site's copy may be spared or hidden.

**Cause.** `gateway/simulations/reconciling.py` gave an equal field the other site's attempt, whether or not its own site had taken the restart. If that came first, the restart no longer outranked the field.

**Fix.** Before two sites compare fields, each takes the other's record of the run, as they do for an upload. The one exception is the comparison that a restart from before format 6 sets off itself, which would wait for that restart.

**Cost.** A round trip or two before a comparison, if the records differ.

**Tests.** `a_restart_is_taken_before_bytes_that_were_sent_after_it_are_compared` in `tests/simulation/cut_scenes.py`, which holds back the news. The reference model allows only this order.
