# A run that expired and is written anew at another site owes its old variables

**Status.** Fixed in format 5, by [explicit attempts](../explicit-attempts.md). A restart marks the expired fields in its range as superseded too, and the test below passes.
The rest of this page describes format 4.

**Found by.** A model testing the fixes of reads and schedules.

**How it showed.** Attempt 1 wrote two parameters at one site, and expired. Attempt 2 wrote one of them at another, with `supersede`. `param=all` and the lazy view were refused, with the other parameter as `expired`, and `withdraw` found nothing to withdraw. The last release answered. So does this one if attempt 2 comes before the expiry. The promise: a higher attempt hides lower ones' fields at every site.

**Cause.** `query/completeness/halves.py` lists what has expired from a step that another site delivers, unless a writer hid it. An attempt hides only live steps, and an expired step does not say whose it was.

**Fix.** None yet. `overtaken` in `catalog/simulations/overtaking.py` could mark expired steps as superseded too, from format 4 on. That changes receipts, events and the reasons of missing entries, so it needs the reference model's rules changed with it. Undoing 210 would be worse, since that answer was silently short.

**Tests.** `test_a_new_attempt_at_another_site_owes_no_variable_of_an_expired_one` in `tests/cluster/simulations/test_steps_across_sites.py`, which is expected to fail.
