# Status miscounts missing copies while disks come up

**Status.** Fixed.

**Found by** `test_lost_fields_are_listed_withhold_nothing_and_can_be_sent_again`, which failed now and then.

**How it showed.** Just after four nodes had restarted, status counted 4 or 6 missing copies for 3. With a pause put into the repair, it counted 2.

**Cause.** A stripe's repair asked the disks that were up, and judged their answers by those that were up a moment later.
A disk that came up in between seemed to lack its shard, which gave too many. One that came up later still left a count that was too low, which replaced the survey's.

The first proposal compared the disks' health at the end with that in the plan. It would have ended only the low count, since the plan is made after the disks are asked.

**Fix.** A repair notes nothing, and runs again, unless the disks that are up at its end are those that it asked.

**Cost.** One more pass for such a stripe.

**Tests.** `tests/gateway/sealing/test_returning_disks.py` gives both wrong counts without the fix.
