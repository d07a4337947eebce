# A map of directions shows north winds as south winds

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** The wind came from 350° and 10° on alternate days. `result.plot` and `--plot` drew a map of 180°, titled as the mean. `overall-mean` gives 0°, since directions are averaged as vectors (T10). Codes are averaged too, which `reduce` refuses. The release does the same.

**Cause.** `_map` in `client/export/plot.py` takes the plain mean over time, whatever `series.meaning` is.

**Fix.** A map averages directions as vectors. Of codes it draws the first step, and says so.

**Cost.** None.

**Tests.** `tests/reductions/test_changing_series.py`.
