# 660. The demo fails if `CUBELAKE_TOKEN` is set

**Status:** fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** With another lake's token in `CUBELAKE_TOKEN`, `cubelake demo` loaded and extracted its data, and then ended at its check with "the token is malformed, or not from this federation". It works in the release. The fix of 132 caused this, and was never released.

**Cause.** The variable now comes before a folder's token. The tour passes its own token, but `_download_and_cut` in `demo/referee.py` connects without one.

**Fix.** The check passes the folder's token.

**Cost.** None.

**Tests.** `tests/cli/test_demo.py`.
