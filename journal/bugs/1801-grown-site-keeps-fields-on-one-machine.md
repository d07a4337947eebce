# 1801. A site that has grown keeps fields on its first machine

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** A site grew from one machine to three and passed `settle`. The first machine then took 664 of 1,600 old fields with it, and every later step.

**Cause.** Upkeep looked only at the volumes of disks that had changed, and a new disk has none. An open volume was judged by its number of disks.

**Fix.** Every volume is judged by [the rule](../spreading.md) whenever the domains change, and `settle` waits for that search and for the log's new holders. An open volume closes once a new one would lie further apart.

**Cost.** One paced pass over the volumes for each change of disks or domains.

**Tests.** `a_site_that_has_settled_survives_the_loss_of_any_machine` in `tests/simulation/spreading_scenes.py`. The scene after it breaks the rule, and must lose fields.
