# 2848. A level type that no alternative uses is called absent

**Status.** Open.

**Found by.** A model testing the clients and connectors.

**How it showed.** `levtype=sfc/pl, only=param:130+levelist:500` was refused, with `levtype=sfc` absent. Leaving that value out avoids it.

**Cause.** Each value of a plain key is due by itself, before the alternatives are looked at.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** `test_no_alternative_need_use_a_listed_level_type` in `tests/query/test_what_is_named_is_due.py` is expected to fail.
