# 1941. A card hides gaps of up to a day

**Status.** Fixed.

**Found by.** A model that used the web page in Chromium.

**How it showed.** The copy of an hourly run with 23 withdrawn hours shows no gap. Nor does a run that declares `1h` and lacks 18 hours.

**Cause.** `find_gaps` in `gateway/listing/steps.py` needs a leap of over a day, unless that site has hidden the steps itself. It does not use the schedule.

**Fix.** A leap is also a gap if a declared step is due in it, or if it is much longer than its neighbours and the inferred schedule has a step in it. Dropping the limit of a day alone would have marked the nights of a run that declares three times a day.

**Cost.** A listing works out the due steps of runs that declare a schedule or have an unusual leap.

**Tests.** `test_a_copy_s_card_has_a_gap_of_under_a_day` and `test_a_card_has_the_holes_in_a_declared_schedule` in `tests/frontends/test_page_is_true_to_the_lake.py`.
