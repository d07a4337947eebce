# 3003. Corners and mappings gave false areas

**Status.** Fixed.

**Found by.** A model testing files, rights and the web page.

**How it showed.** Real ocean grids added up to two and three Earths. A mapping in other units gave sums a million times too small.

**Cause.** Areas were taken from corners and mappings unchecked.

**Fix.** See [believing files](../believing-files.md#areas).

**Cost.** Cells whose corners are lopsided are looked up in a tree of the centres.

**Tests.** `tests/cf/test_evidence_of_grids.py`.
