# An alternative of `only` is due on every level type

**Status.** Fixed.

**Found by.** A model testing the latest fixes to reads. Format 5's release did not have it.

**How it showed.** `levtype=sfc/pl,only=param:167|param:130+levelist:500` listed 2 m temperature on pressure levels as absent.

**Cause.** Each alternative was crossed with every value of the other keys. The manual makes due only what an alternative lists, and here `param:167` cannot match a field with a level.

**Fix.** If no alternative names `levtype`, any one of the request's level types answers a combination.

**Cost.** None.

**Tests.** `test_an_alternative_needs_only_one_of_the_level_types` in `tests/query/test_what_is_named_is_due.py`.
