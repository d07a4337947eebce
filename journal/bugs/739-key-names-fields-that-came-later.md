# An event's key names more fields once its step gains some

**Status.** Fixed.

**Found by.** A lead from a model testing subscriptions. Seed 2200010 of the simulator shows it too.

**How it showed.** The first member of a step was announced with no `number`. Once the others had
come, that key named them all. Likewise with `param`. The promise: a key names just its event's fields.

**Cause.** A key listed only what was needed to leave out the fields that the step had by then.

**Fix.** It lists the values of every key in which its fields differ. Where a list would also ask for
fields that do not exist, as with surface fields beside levels, that key is `all`, and the request key
`only` names the combinations. A feature's own levels replace those under `only`, so a key still goes
with a vertical profile.

**Cost.** Longer keys, also for steps that were stored earlier. The tests of stored lakes now compare
a key by the fields that it names.

**Tests.** `test_a_key_names_the_same_fields_once_its_step_has_gained_others` in
`tests/cluster/simulations/test_events.py`, and `tests/gateway/test_event_keys.py`.
