# An event has another variable's values, too wide a key, or no time

**Status:** fixed.

**Found by:** models testing simulations, and a recorded run under faults.

**How it showed:** A subscriber to one variable got another's values. A withdrawal's key named readable fields. Keys lost their time once a monthly mean joined the stream. A subscription by name with a `feature` could not start on an ensemble.

**Cause:** An event's key came from its stream: the keys and axes that all its variables share, narrowed by the last hiding. The result left only `param` free.

**Fix:** The key and its axes come from the event's own variables (`gateway/following/naming.py`). The event also says which other keys its result must leave free.

A selector is a product of lists, and not every set of fields is one. Such a change is told as several events with one sequence, and the position notes which of them were heard. Splitting for any other field that the step ever had made three events of a step that had expired and was sent again, which the promise check caught. It now splits only to spare fields that are live.

**Cost:** A sequence can repeat: see [646](646-several-events-with-one-sequence.md).

**Tests:** `tests/gateway/test_events_against_a_model.py` and `tests/cluster/simulations/test_events.py`.
