# 301. A view's mean is over other times than those selected

**Status:** fixed.

**Found by** a model testing the clients.

**How it showed.** A day of short forecasts from 07:00 to 06:00 gave the mean of 00:00 to 23:00. With a day expired or cut off, a mean came back unmarked over other steps.

**Cause.** The view asked by the dates of its runs, which a statistic takes for whole days. It then compared only the number of steps.

**Fix.** The request names the window of valid times. Its result is taken only if the fields that went into it, which the answer's basis lists, are exactly those selected, and all as long.
Otherwise the values are read, and that read refuses what is missing. A variable made of several stored ones has their results combined.

**Cost.** The client lists the statistic's inputs once more. A mean over a join is one request for each kind of key.

**Tests.** `tests/gridded/test_lazy_drawn.py` draws selections of seven archives, with and without a site. It keeps 160 draws, and 5,000 were run once.
