# 3015. A project is told to rename its run while the site that has it is silent

**Status.** Fixed.

**Found by.** A test that failed on a busy machine, because a site still took another for silent just after their link had healed.

**What happened.** Behind a cut, project `p1` began a run at one site, and an outsider used the same keys openly at a second. A member of `p1` who then wrote at a third site, and named the project, got `Conflict`: the keys "are already open to all", "use another name and `expver`".
The same upload succeeded once the first site answered. So the refusal was not final, and its advice would have split the run.

**The fix.** If the keys are open only at other sites, and a site cannot be asked, an upload that names a project gets `Unavailable`, which the client sends again.

**Test.** `test_an_outsider_who_uses_the_same_keys_behind_a_cut_opens_no_step_of_a_member` in `tests/cluster/simulations/test_attempts.py`. It gets `Conflict` without the fix.
