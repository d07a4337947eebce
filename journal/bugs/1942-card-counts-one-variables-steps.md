# 1942. A card counts only one variable's steps

**Status.** Fixed.

**Found by.** A model that used the web page in Chromium.

**How it showed.** A run with `2t` in January and `msl` in February has 60 steps. Its card says 31.

**Cause.** `count_steps` in `gateway/listing/steps.py` counts the series that has most.

**Fix.** It counts the distinct pairs of start and valid time over all variables.

**Cost.** None.

**Tests.** `test_a_card_counts_the_steps_of_all_variables` in `tests/frontends/test_page_is_true_to_the_lake.py`.
