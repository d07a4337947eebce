# CoverageJSON gives local days as UTC

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** A daily maximum with `utc_offset=10` came through Polytope at `2020-01-02T00:00:00Z`. That day began at 14:00 UTC on the 1st. Nothing in the document names the offset (T6, T7). Datasets and tables say `in local time, UTC+10` in `cell_methods`. `format=covjson` does the same, and so does the release.

**Cause.** A statistic's times are local. The writers in `frontends/covjson` put a Z on every time, and leave out `cell_methods`.

**Fix.** Standard CoverageJSON writes local times with their offset. Polytope's dialect refuses `utc_offset`, since its decoder would turn such a time to UTC and so put a month's mean in the month before.

**Cost.** Polytope's clients cannot ask for local days.

**Tests.** `tests/frontends/test_labels_and_units.py`.
