# 314. A CCSDS stream that ecCodes refuses, a late checksum, and GRIB without a mark

**Status:** open.

**Found by** a model reading the journal's open leads.

**How it showed.** An earlier review saw the kernel take about one in 10,000 corrupted CCSDS streams that ecCodes refuses. A converted answer is checksummed only after it is written. A partial download's file says nothing of what it lacks.

**Cause.** libaec reads on past a stream's last value, and the kernel does not. HDF5 writes its file itself, so only the finished file can be read. GRIB has no place for a mark.

**Fix.** None. The first did not show again: of 121,582 streams with one byte changed the kernel took 64,045, and ecCodes read them all. Nor did 1,536 with junk appended show it.
The second needs the file to change between its writing and its reading a moment later, and was not reproduced. For the third no fix is known: a mark between messages would change the bytes that a download promises.
A partial download must be asked for, and its result and headers list what is missing.

**Cost.** None.

**Tests.** None.
