# 1955. A partial GRIB answer does not name many missing keys

**Status.** Fixed.

**Found by.** A model that compared the manual with the promises.

**How it showed.** Over plain HTTP, `X-Missing` says only "too many to list".

**Cause.** The header is limited to 4,000 bytes, and GRIB has no other place for the keys.

**Fix.** The gateway keeps a longer list, and `X-Missing-At` gives its path. More header bytes would break at proxies, and text after the last message would make the file other than its messages. Asking `/v1/cost` was advised first, but that does not find the fields that a node failed to read.
The mark `inferred` is short, and always fits its header. It cannot go into the GRIB, whose bytes are promised to be those that were saved. A download to a file writes it beside that, as it does the other marks.

**Cost.** Up to 64 MiB of a gateway's memory. A list lasts an hour at most, and only at the gateway that answered.

**Tests.** `test_partial_grib_points_to_missing_keys_that_fit_no_header` in `tests/frontends/test_formats.py`, and `tests/cluster/reading/test_inferred_mark.py`.
