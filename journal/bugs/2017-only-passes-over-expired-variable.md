# 2017. Only passes over expired variable

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** `only` names two variables, and one has expired. The answer has just the other and is called whole, for one date, a range and `all`. With `param`, the request is `Incomplete` and lists the fields as `expired`.

**Cause.** `_take_variable_keys` in query/parse/parser.py turns the keys of `only` into `all`. This is also the cause of `only_drops_unstored_fields.py`.

**Fix.** `Alternatives` in `query/completeness/alternatives.py` makes each combination that an alternative lists due, as those of plain keys are. A `timespan` in an alternative only selects.

**Cost.** A pass over the answer's series for each set of keys that the alternatives give.

**Tests.** `test_only_lists_an_expired_variable` in `tests/query/test_what_is_named_is_due.py`.
