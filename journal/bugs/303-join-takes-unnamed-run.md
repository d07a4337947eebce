# 303. A join by two keys takes a run that was not named

**Status:** fixed.

**Found by** a model testing the clients.

**How it showed.** Joining a history to generation 2 of a scenario gave generation 1, through EDR and through Python.

**Cause.** Only the first joined key gave a precedence, and runs that tied were taken for copies. EDR also turned its collections into every combination of their keys.

**Fix.** The entry gateway ranks runs by all joined keys in turn, from the keys that sites send, so older sites need not agree. Runs that still tie and share a time are refused.
`join` also takes a list of runs, which EDR and the web page now send. If an older site sends a run that is not on the list, the request is refused.

**Cost.** A join by several keys takes one more pass over the answer's series.

**Tests.** `tests/query/test_joins.py` and `tests/frontends/test_joins.py`.
