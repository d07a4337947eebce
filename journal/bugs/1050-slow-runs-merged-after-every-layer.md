# A slow run is merged again after every layer

**Status.** Fixed.

**Found by** reading the rule for a run's end, and then by `python -m benchmarks.write_path expiry --runs 100`.

**How it showed.** Each byte was merged 15.6 times, and written into shards 20.7 times. No answer was wrong.

**Cause.** A run counted as ended once none of its volumes had been sealed for `abandon_after`. With 20 runs at a full-size site, a layer takes 68 minutes to fill, and the setting is 60.
So each new layer was merged with all those before it.

**Fix.** A run has not ended while it has an open volume, or one that waits to be sealed.

**Cost.** The janitor looks up the first variable of each open volume once. A run that pauses for longer than `abandon_after` between its batches is still merged after each.

**Tests.** `tests/gateway/sealing/test_rolling_window.py`.
