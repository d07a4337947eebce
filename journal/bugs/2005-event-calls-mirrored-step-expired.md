# 2005. Event calls mirrored step expired

**Status.** Fixed.

**Found by.** A model testing the rules across sites.

**How it showed.** A run has a whole copy at another site, and its first site loses its volumes. Requests are still whole. A subscriber with a `feature` gets every step as `expired` with no result, and moves past it.

**Cause.** `query/events.py`, `Extraction.request_for`, asks only the event's `site`, and `lists_gone` takes `lost` there for gone.

**Fix.** The result is asked of every site that can read the event's version and has no other version of its fields.

**Cost.** A result of a mirrored run asks each of its sites.

**Tests.** `test_an_event_s_result_comes_from_a_sound_copy` in `tests/cluster/simulations/test_events_across_sites.py`.
