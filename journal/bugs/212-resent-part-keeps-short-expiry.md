# A part that is sent again keeps its first expiry

**Status.** Fixed.

**Found by.** A model testing simulations.

**How it showed.** A waiting part was sent again with a year's expiry and acknowledged. The step
lasted a day.

**Cause.** The part was found staged, and nothing was recorded.

**Fix.** From format 4 on, staging the same part again lengthens its expiry. The step then counts as
begun anew, so that a commit under way with the shorter expiry is turned down.

**Cost.** One catalog entry for each resent part. In format 3 a longer expiry is refused.

**Tests.** `test_a_part_that_is_sent_again_lengthens_the_steps_expiry` in
`tests/cluster/simulations/test_parts.py`.
