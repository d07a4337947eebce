# 1872. An upgrade misjudges the gaps of a run that moved

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** Under format 4 a run wrote daily at one site, and went on 6-hourly at another. After the upgrade it was refused for 15 fields that were never meant. If it had returned to the first site, three real gaps at the second were no longer listed, and 13 of 16 steps were called whole.

**Cause.** `keep_earlier_spacings` in `catalog/frozen/scheduling.py` declares the earlier interval from one site's steps alone.

**Fix.** None has been tried. The stored entry must keep its effect, so the sites' inherited declarations would have to be corrected where their schedules are merged. Declaring the run's schedule should put it right meanwhile.

**Cost.** None.

**Tests.** `tests/compatibility/test_runs_that_moved.py` is expected to fail.
