# A short index drops shapes

**Status.** Fixed.

**Found by.** A model reviewing input and statistics.

**How it showed.** A `.shx` without its last entry lost a basin.

**Cause.** The index was believed, since editors leave old shapes in a `.shp`.

**Fix.** It is checked against its own header, the table's count and the next record of the `.shp`.

**Cost.** None.

**Tests.** `tests/client/test_doubtful_files.py`.
