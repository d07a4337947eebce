# One part of a step is readable alone

**Status.** Fixed.

**Found by.** Models testing simulations, and recording clients' calls.

**How it showed.** Once any member had a step, a lone part of another member was saved and
announced. Two members side by side made one step of a part of each.

**Cause.** A waiting step was named by stream and time, and counted as saved if any field had that
time.

**Fix.** From format 4 on, parts wait under their members too. Parts of different members form a
step only if they share a variable, as when writers divide an ensemble. Naming by members alone
would have left such steps waiting for ever. A part of files is settled alone only if its step
already has one of its keys.

**Cost.** Parts that have neither a member nor a variable in common never form a step, unless one is
a coupled component with no member. Two members side by side can still mix while the site is in
format 3.

**Tests.** `test_each_members_step_waits_for_its_own_parts` and
`test_variables_that_are_added_in_parts_wait_for_each_other` in
`tests/cluster/simulations/test_parts.py`. `test_writers_may_share_a_step_by_member` guards what had
to stay.
