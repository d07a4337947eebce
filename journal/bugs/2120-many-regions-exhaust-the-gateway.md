# 2120. Many regions exhaust the gateway

**Status.** Fixed.

**Found by.** A model stressing the lake.

**How it showed.** One request for the yearly means of 10,000 regions over 30 years of days has an answer of 2.4 MB. The gateway's own process grew until it was ended at 5 GB, and a node took 2.5 GB. With 3,000 regions the gateway takes 0.1 GB. The limit is 100,000 regions.

**Cause.** Sealed fields were cut by cells, and each band returned unfinished sums for every region and step. The gateway kept them all until the last band came.

**Fix.** A portion is first cut into stretches of about a million regions times steps, and all the bands of a stretch go before the next (`_stretches` in `gateway/reading/reducing.py`).
A percentile over time must keep every region's steps whatever the order, so that has a limit of its own, which is checked with the plan.

**Cost.** Requests for over 2,000 regions make more, smaller calls. A percentile of over 67 million values of regions gets 413.

**Tests.** `test_many_regions_take_bounded_memory` and `test_a_percentile_of_too_many_regions_and_steps_is_refused` in `tests/reductions/test_memory_of_a_request.py`.
