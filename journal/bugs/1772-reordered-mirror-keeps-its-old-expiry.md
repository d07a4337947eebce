# A mirror that is ordered again keeps its old expiry

**Status.** Fixed.

**Found by.** A model testing runs at several sites.

**How it showed.** A mirror of a running job was ordered again with a longer `expires`. In 9 of 26 calls, the steps that it copied next got the old expiry.

**Cause.** The old order's feed ran on for a moment, and gave the catalog's latest entry as the basis of its commits.

**Fix.** A feed stops once its order has changed. Its commits also get the new order's expiry, like any others.

**Cost.** One round is read twice.

**Tests.** `a_mirror_that_is_ordered_again_gives_every_step_the_new_expiry` and `an_order_reaches_a_step_that_was_already_planned_by_an` in `tests/simulation/lasting_scenes.py`.
