# 401. A long range of steps, or a long schedule, freezes a gateway

**Status:** fixed.

**Found by** a model testing access and bad input.

**How it showed.** A point with `step=0/to/4999990/by/1` stopped the gateway that held the run for 9 to 12 s. A schedule of 32 parts with 100,000 members each did so for 17 s (B6, L7).

**Cause.** Both were expanded on the event loop.

**Fix.** An axis is searched by arithmetic. A schedule is refused as soon as its parts list more than 20,000 members, levels and parameters.

**Cost.** That limit.

**Tests.** `tests/query/test_long_axes.py`, and `tests/query/test_schedules.py::test_a_schedule_that_lists_millions_of_members_is_refused_at_its_first_part`.
