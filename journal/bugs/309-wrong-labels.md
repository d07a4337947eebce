# 309. Values carry another series' labels

**Status:** fixed.

**Found by** models testing the clients, and trying inputs of the kinds that users report.

**How it showed.** A probability was in kelvin, a total in its rate's units, and depth pointed up. The speed of a mean wind was labelled as the mean speed. Through covjsonkit, Sydney was called Paris, and one run had another's times.

**Cause.** A Dataset's variable took the labels of its first series, and unknown levels were taken to point up. covjsonkit copies the first coverage's metadata to all Datasets, and gives all runs one axis of time.

**Fix.** Series with other units are another variable, and any other label is kept only if all series share it. An accumulated rate has its units times seconds. Only known levels have a direction.
Several runs are spread over the valid times of all. Labelled points come without `Forecast date`, for which covjsonkit makes a Dataset of each coverage.
That layout was tried for runs too, but it lacks the coordinate `datetime`, which programs read. Profiles have no such layout, so their labels moved out of the metadata.

**Cost.** An answer of many runs through Polytope is larger, by its nulls. Programs that read labelled points through earthkit get other dimensions.

**Tests.** `tests/client/test_export.py`, `tests/reductions/test_totals.py` and `tests/frontends/test_polytope.py`.
