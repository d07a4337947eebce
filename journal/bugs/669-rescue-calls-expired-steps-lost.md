# A rescue brings back expired steps as lost

**Status.** Partly fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The manual says to run `settle` after a rescue. Steps had expired and been freed in entries that the rescue lost, as they do all the time in a rolling window. They came back as live steps without bytes. Status said `LOST` and asked for them, `date=all` listed them as `lost`, and `settle` did not return. By the code that lasts for the three days of grace.

**Cause.** `install` in `gateway/operations/rescue.py` lengthens every step of the old catalog, also one whose expiry has passed and whose bytes no node has.

**Fix.** A step is not lengthened if its expiry has passed, no node has any of its volumes, and no node is silent. It then expires again at once.

**Cost.** If a lost entry had extended such a step, and its disks are lost too, it counts as expired and not as lost. While a node is silent every step is still kept, since that node may have it. So if the silent nodes never return, such steps show as lost until the grace ends.

We wrote, and took out, a rule that let a step expire if one of its volume's own disks answered without it. That disk may never have been filled, or a lost entry may have moved the volume, and a lost extension would then cost bytes that the silent nodes have.
The catalog would have to remember which steps live only by the grace, and let them go once no node is silent.

**Since then.** We designed that, and did not build it. A lost field that is sent again can be acknowledged with no entry in the catalog. Between the look at the nodes and the entry that ends the grace, such a step would be expired early, and that is worse than a wrong word in `status`.

**Tests.** `test_steps_that_had_expired_are_not_lost_after_a_rescue` in `tests/cluster/failures/test_after_a_rescue.py`. The test after it shows what is left, and is expected to fail.
