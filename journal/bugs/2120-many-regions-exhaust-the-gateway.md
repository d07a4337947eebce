# 2120. Many regions exhaust the gateway

**Status.** Open.

**Found by.** A model stressing the lake.

**How it showed.** One request for the yearly means of 10,000 regions over 30 years of days has an answer of 2.4 MB. The gateway's own process grew until it was ended at 5 GB, and a node took 2.5 GB. With 3,000 regions the gateway takes 0.1 GB. The limit is 100,000 regions.

**Cause.** By reading: `_smaller` (`gateway/reading/reducing.py`) cuts sealed fields by cells once 512 steps seem to take over 0.1 s, which `A_REGION` reaches at under 10,000 regions. Each band returns unfinished sums for every region and step (`Cascade._fold_cells` in `reductions/cascade.py`). `_Merger` keeps them all until the last band comes, and no limit counts them.

**Fix.** None has been tried.

**Tests.** `test_many_regions_take_bounded_memory` in `tests/reductions/test_memory_of_a_request.py` is expected to fail.
