# 657. CoverageJSON gives totals of different periods as one parameter

**Status:** fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** GFS writes rain for 0-3, 0-6, 6-9, 6-12 hours and so on. For steady rain, EDR gave one `tp` of 3, 6, 3, 6, and nothing in the document named a period (V1). Their sum is half as much again as what fell. The manual says that each parameter has its keys, and for Polytope that keys which vary go into the names. CSV and NetCDF give each period. The release does the same.

**Cause.** `Arrangement` in `frontends/covjson/layout.py` puts `timespan` into the name only if two fields share a time. A key that varies is then left out of `mars:metadata`, and the axis `t` has no bounds.

**Fix.** A `timespan` that varies goes into the name, like any other key. Bounds on `t` cannot serve, since parameters with different periods share it.

**Cost.** Totals from the start of a run, such as 0-3 and 0-6, share `tp_fs`, as running totals do. Programs that read such a parameter by its plain name must name a `timespan`, or read `tp_3h` and `tp_6h`.

**Tests.** `tests/frontends/test_awkward_holdings.py`.
