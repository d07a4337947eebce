# 655. A total over local days drops a longer step at their end

**Status:** fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** A forecast had rain of 1 mm an hour, 3-hourly to step 144 and then 6-hourly, as IFS has. The total of 5 and 6 January with `period=all, utc_offset=-3` was 45 mm of 48, and was called whole (B5). A period that cuts a field should be incomplete. The start loses a step too, as with `step=6/to/18` of 3-hourly runs. The release does the same.

**Cause.** The field that crosses the edge is left out. `_crossing` in `reductions/planning/periods.py` then guesses that it is as long as its neighbour, which would fit. The period `all` is whole whenever dates were given and no crossing was found.

**Fix.** Totals that follow each other must reach both ends of each stretch of days asked for. Those with gaps between them were selected so, and must come nearer than one of them is long.

**Cost.** A total over `all` of a few steps within one day that was asked for by `valid` is now incomplete.

**Tests.** `tests/reductions/test_short_totals.py`.
