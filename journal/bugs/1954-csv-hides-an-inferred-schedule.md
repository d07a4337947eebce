# 1954. CSV does not say that it rests on an inferred schedule

**Status.** Fixed.

**Found by.** A model that compared the manual with the promises.

**How it showed.** The header `X-Inferred` names `date`, but the file has no such mark. Whoever gets only the file takes it for checked.

**Cause.** The CSV has no place for it.

**Fix.** A CSV that rests on one has the column `inferred`. It comes after the others, but in a wide CSV before the places, which stay last. GRIB keeps its bytes, so it still has only the header and the command line's message.

**Cost.** One more column in most CSVs of runs that declare nothing.

**Tests.** `test_every_interface_names_the_inferred_keys_until_they_are_declared` in `tests/cluster/reading/test_inferred_mark.py`.
