# 3012. An ingest beside xarray's threads crashed

**Status.** Fixed.

**Found by.** A model testing files, rights and the web page.

**How it showed.** The program died of a signal.

**Cause.** The client's lock was not xarray's.

**Fix.** It takes xarray's too, and calls nothing under it that would take that again.

**Cost.** None.

**Tests.** `tests/client/test_in_a_program.py`.
