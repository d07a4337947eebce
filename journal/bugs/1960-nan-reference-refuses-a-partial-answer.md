# 1960. A stored NaN reference value refuses even a partial answer

**Status.** Open.

**Found by.** A model reading the journal for what was left unfixed.

**How it showed.** A request that spans such a field gets `BadGrib`, even with `partial`. By reading, a rescued one that is large enough to go straight to a node cannot be ingested again, which no test shows.

**Cause.** A node raises in place of listing the field as missing: see [the design](../stored-nan-references.md).

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_a_partial_answer_leaves_out_a_field_whose_reference_is_no_number` in `tests/operations/test_open_bugs_of_sites.py` is expected to fail.
