# 1942. A card counts only one variable's steps

**Status.** Open.

**Found by.** A model that used the web page in Chromium.

**How it showed.** A run with `2t` in January and `msl` in February has 60 steps. Its card says 31.

**Cause.** `count_steps` in `gateway/listing/steps.py` counts the series that has most.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_a_card_counts_the_steps_of_all_variables` in `tests/frontends/test_page_open_bugs.py` is expected to fail.
