# 2760. Any level of a range answers for an alternative of `only`

**Status.** Fixed.

**Found by.** A model testing the clients.

**How it showed.** With a profile over 400 to 900 hPa, `only=param:130+levelist:500/850|...` was whole without 850. An alternative with a range of levels, or `all`, was not due at all. A plain range in `levelist` did the same.

**Cause.** An alternative's levels were replaced by the request's range, which any one level answers.

**Fix.** Each listed value is due by itself, and a range as far as it overlaps the request's.

**Cost.** None.

**Tests.** `test_each_level_of_an_alternative_is_due_within_a_range` in `tests/query/test_what_is_named_is_due.py`.
