# 2016. Only drops unstored fields

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** A parameter or level that `only` names, and that the run never saved, is left out of the answer, which is called whole. The manual's own example does this if level 850 is absent, and so does a mistyped name. Plain keys for the same fields raise `Incomplete`. No fault is needed.

**Cause.** `query/parse/parser.py`, `_take_variable_keys` turns the keys of `only` into `all`, and `query/completeness/verdict.py`, `_report_unanswered` never looks at the alternatives.

**Fix.** `Alternatives` in `query/completeness/alternatives.py` makes each combination that an alternative lists due, as those of plain keys are. A `timespan` in an alternative only selects.

**Cost.** A pass over the answer's series for each set of keys that the alternatives give.

**Tests.** `test_only_lists_what_was_never_saved` in `tests/query/test_what_is_named_is_due.py`.
