# 310. YAML drops a repeated key, retypes names and refuses a closed ring

**Status:** fixed.

**Found by** models testing the clients, and trying inputs of the kinds that users report.

**How it showed.** Of two lists of `points`, only the last counted. The names 4.1 and 4.10 became one. polytope-client's own YAML was refused when a ring repeated its first vertex.

**Cause.** Only the top level was checked for repeats, every plain scalar in a feature was tried as a number, and every alias was refused.

**Fix.** A repeated key is refused at any depth, in JSON text too. Names and ids stay text. Aliases are written out, up to a few times the text's length.

**Cost.** None.

**Tests.** `tests/query/test_parse.py` and `tests/frontends/test_polytope.py`.
