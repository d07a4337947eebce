# 1941. A card hides gaps of up to a day

**Status.** Open.

**Found by.** A model that used the web page in Chromium.

**How it showed.** The copy of an hourly run with 23 withdrawn hours shows no gap. Nor does a run that declares `1h` and lacks 18 hours.

**Cause.** `find_gaps` in `gateway/listing/steps.py` needs a leap of over a day, unless that site has hidden the steps itself. It does not use the schedule.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_a_copy_s_card_has_a_gap_of_under_a_day` and `test_a_card_has_the_holes_in_a_declared_schedule` in `tests/frontends/test_page_open_bugs.py` are expected to fail.
