# A mirror lets the target's own steps expire

**Status.** Fixed.

**Found by.** A model testing runs at several sites.

**How it showed.** With no fault, 91 of 600 steps that were written at the target of a year's mirror expired after 30 s.

**Cause.** The mirror noted the log entries of its own commits, and did not extend their steps. But an entry holds several commits.

**Fix.** The commit carries the expiry, so nothing needs to tell whose a step is. See [A commit carries its whole expiry](../whole-expiry.md).

**Cost.** None beyond that of the rule.

**Tests.** `a_step_has_its_mirrors_expiry_from_its_commit_on` in `tests/simulation/lasting_scenes.py`.
