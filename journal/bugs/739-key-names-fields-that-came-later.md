# An event's key names more fields once its step gains some

**Status.** Partly fixed.

**Found by.** A lead from a model testing subscriptions. Seed 2200010 of the simulator shows it too.

**How it showed.** The first member of a step was announced with no `number`. Once the others had
come, that key named them all. Likewise with `param`. The promise: a key names just its event's fields.

**Cause.** A key listed only what was needed to leave out the fields that the step had by then.

**Fix.** It lists its fields' `param` and `number`, where each value comes with the same other keys.

Otherwise, as with surface fields beside levels, a list would also ask for fields that do not exist,
so the key is as before. Nor does it list levels unless it must, since a request with a vertical
profile would then be refused.

**Cost.** Longer keys, also for steps that were stored earlier. The tests of stored lakes now compare
a key by the fields that it names.

**Tests.** `test_a_key_names_the_same_fields_once_its_step_has_gained_others` in
`tests/cluster/simulations/test_events.py`. The open case is expected to fail in `tests/gateway/test_event_keys.py`.
