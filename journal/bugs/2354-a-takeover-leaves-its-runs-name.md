# A takeover without `stream` leaves its run's name

**Status.** Fixed.

**Found by.** A model testing the writers' clients.

**How it showed.** A higher attempt sent a step of a named run again, without `stream` and with one field changed. That field went under the default name, so a later `extend` by name passed it over, and half the step expired first.

**Cause.** Only an upload with `replace` looks up the names of the old fields.

**Fix.** Once an upload has been judged, and gives new bytes to a key of a lower attempt, its fields for those times take the names of the old ones. So the look-up costs no call, refuses nothing behind a cut, and sees all the parts of a step together. Looking the names up before judging, as `replace` does, would have done all three wrongly. Steps that replace nothing, or follow a `restart`, are new data, and have the name that their writer gives.

**Cost.** A takeover that changes its name is judged twice. It gets `Conflict` if the name is another run's at the receiving site.

**Tests.** `test_a_takeover_stays_under_the_name_of_its_step` in `tests/cluster/simulations/test_what_a_takeover_keeps.py`.
