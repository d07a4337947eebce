# A takeover without `stream` leaves its run's name

**Status.** Open.

**Found by.** A model testing the writers' clients.

**How it showed.** A higher attempt sent a step of a named run again, without `stream` and with one field changed. That field went under the default name, so a later `extend` by name passed it over, and half the step expired first.

**Cause.** Only an upload with `replace` looks up the names of the old fields.

**Fix.** In part: since 2353 the field has the expiry that its step had then. It still misses later changes by name. The look-up that `replace` uses has not been tried here. As it stands it would refuse every numbered upload behind a cut, and could give the parts of one step different names. Until then, give the same `stream` with every attempt, or extend by keys.

**Cost.** None.

**Tests.** `test_a_takeover_stays_under_the_name_of_its_step` in `tests/cluster/simulations/test_what_a_takeover_keeps.py`, which is expected to fail.
