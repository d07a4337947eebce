# 1956. A time reference without hyphens is refused

**Status.** Open.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** A file with `days since 20000101` gets `BadRequest`.

**Cause.** `_spelt_out` in `client/cf/times.py` takes no such form.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_a_time_reference_needs_no_hyphens` in `tests/cf/test_open_bugs_of_files.py` is expected to fail.
