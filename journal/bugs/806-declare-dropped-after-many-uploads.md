# `declare` is acknowledged and has no effect after many uploads with a schedule

**Status.** Fixed. The fixes of 724 and 726 had caused it.

**Found by.** A model testing the fixes of reads and schedules.

**How it showed.** A run at two sites got 260 levels, each in an upload of its own with `schedule="1d"`. `declare` then gave one date a noon as well, and returned the new schedule. But the absent noon was not missing, and a declared outage still was. The promise: a later declaration replaces an earlier one for its dates (Q16, B5).

**Cause.** Since 726 each such upload adds an order to the run's record. Since 724 a full record drops dated orders first. With 256 undated ones it dropped the new order before any variable had followed it.

**Fix.** The record keeps its last 256 orders, and also its last 256 with no end.
From format 5 on it drops none. See [What is due in any order](../due-in-any-order.md).

**Cost.** A record holds up to 512 orders.

**Tests.** `test_a_record_with_many_schedules_with_no_end_takes_a_dated_one` in `tests/query/test_schedules.py`.
