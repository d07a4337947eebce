# In YAML, polygons with no name become one region called null

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** polytope-client sends every request as YAML. With `by`, two polygons far apart whose property was `None` were averaged as one region, `null`. A point with no name was called `null`, and the id 1001.0 became `1001.0` for `1001`. In JSON, and in the last release, the polygons are refused and the labels are right (Q2, T3).

**Cause.** Since the fix of [310](310-yaml-drops-and-retypes.md), `_read_yaml` in `query/parse/text.py` keeps all that lies under `properties`, `names` or `ids` as text. Only a `null` directly under such a key stays empty.

**Fix.** Among names, ids and properties, an unquoted `null`, `~` or `.nan` is empty at any depth. An id such as `1001.0` stays as typed, as all YAML labels do.

**Cost.** None.

**Tests.** `tests/frontends/test_labels_and_units.py`.
