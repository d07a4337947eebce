# Listings give a probability in kelvin, and rain per day in metres

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** For a probability of 2 m temperature, `cubelake ls`, `lake.simulations` and EDR's collection say K, and EDR also says `air_temperature`. The values are in %. ERA5's monthly rain is listed in m, and is in m a day. The web page draws a probability beside its parameter under one title, in K. The answers themselves have the right units (K25, T12). This is what the fix of 309 left.

**Cause.** `_parameters` in `gateway/listing/summaries.py` and `_parameter` in `frontends/edr/documents.py` take the stored variable's units. Results take those of `measure_of`. The page's `plot.js` titles all curves by the first one's units.

**Fix.** Listings and EDR give the units that answers have, and none for a parameter whose fields differ in them. The page then puts the units on each curve.

**Cost.** None.

**Tests.** `tests/frontends/test_labels_and_units.py`.
