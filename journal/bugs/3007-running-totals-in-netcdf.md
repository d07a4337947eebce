# 3007. Running totals from NetCDF were added up

**Status.** Fixed. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by.** A model testing files, rights and the web page.

**How it showed.** The manual's options for the CDS's rain gave 206 mm for 18 with ERA5-Land.

**Cause.** Nothing in such a file says that it counts from midnight.

**Fix.** See [believing files](../believing-files.md#running-totals).

**Cost.** Amounts that only ever rise need time bounds. Short or signed running totals can pass.

**Tests.** `tests/cf/test_running_totals.py`.
