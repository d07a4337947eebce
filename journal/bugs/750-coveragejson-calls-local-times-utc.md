# CoverageJSON gives local days as UTC

**Status.** Open.

**Found by.** A model testing the clients and connectors.

**How it showed.** A daily maximum with `utc_offset=10` came through Polytope at `2020-01-02T00:00:00Z`. That day began at 14:00 UTC on the 1st. Nothing in the document names the offset (T6, T7). Datasets and tables say `in local time, UTC+10` in `cell_methods`. `format=covjson` does the same, and so does the release.

**Cause.** A statistic's times are local. The writers in `frontends/covjson` put a Z on every time, and leave out `cell_methods`.

**Fix.** None yet. Write the times with their offset, or put `utc_offset` and `cell_methods` into `mars:metadata`.

**Tests.** `tests/frontends/test_open_labels.py`, as an expected failure.
