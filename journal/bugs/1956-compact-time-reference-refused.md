# 1956. A time reference without hyphens is refused

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** A file with `days since 20000101` gets `BadRequest`.

**Cause.** `_spelt_out` in `client/cf/times.py` takes no such form.

**Fix.** A date and time without separators is read, as UDUNITS does.

**Cost.** None.

**Tests.** `test_a_time_reference_needs_no_hyphens` in `tests/cf/test_ordinary_files.py`.
