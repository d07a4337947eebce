# 2004. Unnumbered step overtakes an attempt

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests.

**How it showed.** During a cut, attempt 2 saves days 2 and 3 at one site, and day 4 is later saved at another without `attempt`. Every subscriber, however late, hears day 4 first, and days 2 and 3 as backfills. The same happens if day 4 is only a second upload of the attempt's own bytes.

**Cause.** `_next_of` in `gateway/following/merging.py` sorts logs by their epoch before their times. A change's epoch is the highest attempt that its site had heard of, so the site that missed attempt 2 goes first, though that attempt replaced nothing.

**Fix.** No new step is told while another log's next new step is earlier, whatever their attempts. Counting reinstatements among those steps broke their order, so they are left out.

**Cost.** A site whose next step lies beyond the changes that it sent is asked for more.

**Tests.** `test_an_unnumbered_step_follows_an_attempt_s_earlier_ones` in `tests/cluster/simulations/test_events_across_sites.py`.
