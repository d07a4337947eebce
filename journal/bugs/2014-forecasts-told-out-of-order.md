# 2014. Forecasts told out of order

**Status.** Fixed.

**Found by.** A model testing the rules across sites.

**How it showed.** One site saves 20 operational forecasts of 60 steps, one after another. A subscriber that catches up hears the last ten steps of each only after the first 50 of all the later ones. The order within each forecast holds.

**Cause.** `gateway/following/logs.py`, `Logs._look`, shares a poll's 1,000 events among the unheard forecasts. `Follower._tell` in `follower.py` goes on to the next forecast when one is cut short or held back.

**Fix.** Forecasts are told by their start, and none while an earlier one has unheard changes. A site gives a look's entries to the earliest, and leaves out none that is earlier than one asked for.

**Cost.** A forecast that is held back holds up all later ones.

**Tests.** `test_forecasts_are_told_in_the_order_of_their_starts` in `tests/cluster/simulations/test_events_of_one_site.py`.
