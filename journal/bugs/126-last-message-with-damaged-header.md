# 126. A file's last message is left out if its header is damaged

**Status:** fixed.

**Found by** a model reading the documented caveats.

**How it showed.** With the first 512 bytes of a file's last message overwritten, `ingest` warned, exited with 0, and saved five of a step's six fields (B3).

**Cause.** Some centres' files end with the tail of an older, longer file. The splitter let any tail pass for that, unless it began with zeros or showed traces of a header.

**Fix.** Both are compressed bytes that end in `7777`, so no rule can tell them apart. Such a file is now refused, with the byte at which to cut it. The heuristics are gone.

**Cost.** A file with a harmless tail must be cut once with `head -c`. One of the public sample files, pygrib's `flux.grb`, is such a file.

**Tests.** `tests/grib/test_splitting.py::test_a_last_message_without_its_start_is_refused_with_the_place_to_cut`.
