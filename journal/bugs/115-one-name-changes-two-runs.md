# 115. Publishing or withdrawing one run also changes another

**Status:** fixed.

**Found by** a model testing access and bad input.

**How it showed.** Two private runs were saved under one `stream`. Publishing one by its default name opened both, and withdrawing it hid both (A5, M9).
Publishing a run also opened another of that project which had the same stream name at another site.

**Cause.** A default name chose whole streams. And a publication names a stream, which each site applied to whatever it had under that name.

**Fix.** A default name chooses only that run's variables, so publishing it from a shared stream is refused as a part. Withdrawn fields count as parts too.
From format 4 on, a site opens a stream only if every live run in it has been published.

**Cost.** None.

**Tests.** `tests/cluster/simulations/test_amending.py`.
