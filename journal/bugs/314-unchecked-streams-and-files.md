# 314. A CCSDS stream that ecCodes refuses, a late checksum, and GRIB without a mark

**Status:** the third is fixed, and the others are closed as not reproduced.

**Found by** a model reading the journal's open leads.

**How it showed.** An earlier review saw the kernel take about one in 10,000 corrupted CCSDS streams that ecCodes refuses. A converted answer is checksummed only after it is written. A partial download's file says nothing of what it lacks.

**Cause.** libaec reads on past a stream's last value, and the kernel does not. HDF5 writes its file itself, so only the finished file can be read. GRIB has no place for a mark.

**Fix.** A partial download lists its missing keys in `NAME.missing.txt`, which is written before the file appears. A whole download to that name removes the list.
The first did not show again: of 121,582 streams with one byte changed the kernel took 64,045, and ecCodes read them all. Nor did 1,536 with junk appended show it.
The second needs the file to change between its writing and its reading a moment later, and was not reproduced.

**Cost.** Over plain HTTP, the mark is still only in the headers.

**Tests.** `tests/client/test_doubtful_files.py`.
