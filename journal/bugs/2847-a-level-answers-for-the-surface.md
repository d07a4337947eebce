# 2847. A field on a level answers for one at the surface

**Status.** Fixed.

**Found by.** A model testing the clients and connectors.

**How it showed.** `only=param:167/129|param:129+levelist:500` was whole without the geopotential at the surface.

**Cause.** A field counted for every alternative whose own keys it fitted, even if it had a key that only another alternative names. The fix of 2723 then excused every level type.

**Fix.** A field counts for an alternative only if it lacks those keys, which is also how fields are chosen.

**Cost.** None.

**Tests.** `test_a_level_does_not_answer_for_an_alternative_at_the_surface` in `tests/query/test_what_is_named_is_due.py`.
