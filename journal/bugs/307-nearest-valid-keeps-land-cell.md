# 307. `nearest: valid` keeps a land cell

**Status:** fixed.

**Found by** a model testing the clients.

**How it showed.** When the site with the sea temperature returned during a partial request, a coastal point got only NaN, in an answer marked whole.

**Cause.** The search and the request read the lake at different times, and the search ignored what it could not read.

**Fix.** The listing's snapshot holds for the search and for the request. The search is refused if it lacks a field that was listed.

**Cost.** A partial request is refused if a series' first field is lost.

**Tests.** `tests/gridded/test_valid_cells.py`, where a series arrives between the listing and the request.
