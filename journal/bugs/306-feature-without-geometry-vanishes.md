# 306. A feature without a geometry vanishes

**Status:** fixed.

**Found by** a model that tried inputs of the kinds that users report.

**How it showed.** Three assets gave two series in a whole answer. A region of a shapefile vanished in the same way.

**Cause.** The reader of GeoJSON passed over null and empty geometries, and every other form goes through it.

**Fix.** A collection with such a feature is refused, with the feature's number and any name.

**Cost.** A file of polygons with an empty record must be cleaned, even where they are pooled.

**Tests.** `tests/client/test_portfolios.py` and `test_shapes.py`.
