# 1955. A partial GRIB answer does not name many missing keys

**Status.** Open.

**Found by.** A model that compared the manual with the promises.

**How it showed.** Over plain HTTP, `X-Missing` says only "too many to list".

**Cause.** The header is limited to 4,000 bytes, and GRIB has no other place for the keys.

**Fix.** None is built. More header bytes would break at proxies, and text after the last message would make the file other than its messages. The manual now says that `/v1/cost` with the answer's snapshot lists the keys, but for those that a node failed to read.

**Cost.** None so far.

**Tests.** `test_a_partial_grib_answer_names_many_missing_keys` in `tests/client/test_open_bugs_of_one_site.py` is expected to fail.
