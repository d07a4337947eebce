# 1955. A partial GRIB answer does not name many missing keys

**Status.** Open.

**Found by.** A model that compared the manual with the promises.

**How it showed.** Over plain HTTP, `X-Missing` says only "too many to list".

**Cause.** The header is limited to 4,000 bytes, and GRIB has no other place for the keys.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_a_partial_grib_answer_names_many_missing_keys` in `tests/client/test_open_bugs_of_one_site.py` is expected to fail.
