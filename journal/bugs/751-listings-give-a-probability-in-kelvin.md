# Listings give a probability in kelvin, and rain per day in metres

**Status.** Open.

**Found by.** A model testing the clients and connectors.

**How it showed.** For a probability of 2 m temperature, `cubelake ls`, `lake.simulations` and EDR's collection say K, and EDR also says `air_temperature`. The values are in %. ERA5's monthly rain is listed in m, and is in m a day. The web page draws a probability beside its parameter under one title, in K. The answers themselves have the right units (K25, T12). This is what the fix of 309 left.

**Cause.** `_parameters` in `gateway/listing/summaries.py` and `_parameter` in `frontends/edr/documents.py` take the stored variable's units. Results take those of `measure_of`. The page's `plot.js` titles all curves by the first one's units.

**Fix.** None yet. List what `measure_of` gives, and no units where a parameter's fields differ in them.

**Tests.** `tests/frontends/test_open_labels.py`, as an expected failure.
