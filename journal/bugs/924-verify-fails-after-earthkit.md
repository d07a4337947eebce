# `verify` fails a sound file if earthkit-data was imported first

**Status.** Fixed.

**Found by** `test_every_kind_of_file_is_clean`, in two of three full runs with ecCodes 2.51.1, and never by itself.

**Cause.** Importing earthkit-data sets `ECCODES_ECKIT_GEO`, which child processes inherit. ecCodes then reverses alternating rows itself, and `verify` reversed them again. The lake's coordinates were right.

**Fix.** `verify` starts its workers without that variable. The test now always sets it.

**Cost.** None.

**Since then.** A gateway that inherited the variable refused to place a sound reduced Gaussian sub-area, since ecCodes' second opinion differed. Gateways now drop it too. `test_cells_that_were_stored_in_the_wrong_places_move` sets it.
ecCodes reads the variable once in a process. So nine tests of sub-areas failed whenever their worker had first placed cells in a test that imports earthkit-data. The suite now places cells before any test runs.
