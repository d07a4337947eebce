# 2061. Edr id passes to another run

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** The EDR collection of a run with `forcing=sst-4k` answers with another run's values once `forcing=sst+4k` is saved. The status is 200; only `mars:metadata` shows it.

**Cause.** `frontends/edr/collections.py`: `_name` maps unsafe characters to `-`, and `_gather` settles clashes by appending `_` in the sort order of what is visible now. By reading, an expiry, a silent site or the caller's projects move an id too.

**Fix.** An id that cannot spell its keys, or that two collections would share, ends in a digest of the keys.

**Cost.** Such collections have new ids.

**Tests.** `test_an_edr_collection_keeps_its_run` in `tests/client/test_in_a_program.py`.
