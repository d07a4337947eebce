# A rescue brings back expired steps as lost

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The manual says to run `settle` after a rescue. Steps had expired and been freed in entries that the rescue lost, as they do all the time in a rolling window. They came back as live steps without bytes. Status said `LOST` and asked for them, `date=all` listed them as `lost`, and `settle` did not return. By the code that lasts for the three days of grace.

**Cause.** `install` in `gateway/operations/rescue.py` lengthens every step of the old catalog, also one whose expiry has passed and whose bytes no node has.

**Fix.** A step is not lengthened if its expiry has passed, no node has any of its volumes, and no node is silent. It then expires again at once.

**Cost.** If a lost entry had extended such a step, and its disks are lost too, it counts as expired and not as lost. While a node is silent every step is still kept, since that node may have it.

We wrote, and took out, a rule that let a step expire if one of its volume's own disks answered without it. That disk may never have been filled, or a lost entry may have moved the volume, and a lost extension would then cost bytes that the silent nodes have.

**The rest of the fix.** The catalog now remembers which steps live only by the grace, and which volumes were not found. Once every node of the config answers, upkeep asks them all, and lets the steps expire whose bytes none has. A step that was extended past the grace stays.

We had put that off, because a lost field that is sent again was acknowledged with no entry in the catalog, and could be expired between the look at the nodes and its entry. Such a field now takes its volume off the list before its bytes are written.
A site that is still in format 4 does not keep the list.

**Tests.** `tests/cluster/failures/test_after_a_rescue.py` and `tests/simulation/forgetting_scenes.py`.
