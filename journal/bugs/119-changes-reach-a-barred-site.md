# 119. `declare` and `free` change a site that the token may not write

**Status:** fixed. Restarts and corrections stayed open until format 5, which gives [every run an owner](../owners-and-publishing.md).

**Found by** a model testing access and bad input.

**How it showed.** A writer of one site declared a schedule with a selector that also fitted another team's run elsewhere, and changed both.
A `free` with the `as_of` of one site's dry run freed a copy that another site had withdrawn (A2).

**Cause.** `declare` asked for the right at any one site of all the runs together. `free` barred a site only if it had readable steps.

**Fix.** `declare` refuses a selector that fits several runs, as `withdraw` does, and needs a right for each. `free` counts withdrawn steps too.

The manual both allowed and forbade that `supersede` hides fields at another site. A writer's token is for one site, and a job that restarts at another must hide its old steps,
even across a cut. So that stayed at first.

A moved job and a stranger show the same thing: a token for the second site, and the run's keys. Each rule that was weighed refuses what the manual allows.

- Asking for the right at every site that changes would leave moving a job, and correcting a run that has a copy, to admins of all sites.
- Asking for the subject that first wrote the run would refuse a colleague's restart, and a token that was issued under another name. A site's admin can issue any subject, so it would prove little.
- Letting the other site ignore the claim would leave two attempts readable for good.

The first was built, for open runs only: the commit asked for the right at each site whose preview hid anything. The stranger got `Forbidden`. But so did a job that restarted at its new site, and a writer whose own run an admin had copied.
With the other site stopped, the stranger still hid its steps. Asking for the right at silent sites too closed that, and refused the restart behind a cut that the manual describes.

Format 5 takes the second rule. The first writer is in the run's record, which every site has, so it can be checked behind a cut too.

**Cost.** A job that moves needs one subject at both sites, and colleagues need a project.

**Tests.** `tests/cluster/simulations/test_amending.py`. Restarts and corrections are in `tests/cluster/simulations/test_reach_of_changes.py`.
