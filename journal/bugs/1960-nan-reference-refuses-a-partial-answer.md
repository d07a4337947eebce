# 1960. A stored NaN reference value refuses even a partial answer

**Status.** Fixed. The suspicion about a large rescued field was not followed up.

**Found by.** A model reading the journal for what was left unfixed.

**How it showed.** A request that spans such a field gets `BadGrib`, even with `partial`. By reading, a rescued one that is large enough to go straight to a node cannot be ingested again, which no test shows.

**Cause.** A node raises in place of listing the field as missing: see [the design](../stored-nan-references.md).

**Fix.** For a partial answer the gateway halves a refused call until it has the field, and lists that as `lost`. Nodes are unchanged, so a whole request still gets the error that names the cause.

**Cost.** Two more calls to a node for each halving.

**Tests.** `test_its_values_are_refused_wherever_its_bytes_go` in `tests/compatibility/test_bad_references.py`.
