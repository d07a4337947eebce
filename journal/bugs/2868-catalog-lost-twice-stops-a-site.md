# 2868. A SQLite catalog that is lost twice stops its site

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests against the promises.

**How it showed.** The catalog was lost again just after it had been rebuilt. The site then refused every call until its gateways were restarted.

**Cause.** A rebuilt catalog skips two entries, which the nodes learn only when it is anchored. A second rebuild before that found the nodes two entries short of the gateway's state, and took them for restored.
In the simulator, one of 44 delays between two losses met that moment.

**Fix.** Until its state is anchored, a gateway counts it without those two. It has served nothing from such a state, and the nodes must still recall all that they gave the first rebuild.

**Cost.** None.

**Tests.** `a_catalog_is_lost_again_before_the_nodes_have_its_rebuilt_one` in `tests/simulation/site_scenes.py`, whose second variant got that error without the fix.
