# 2864. A declaration is lost as the doubt about its run ends

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests against the promises.

**How it showed.** In the race of [2863](2863-restart-lost-as-a-doubt-ends.md), 1 of 30 acknowledged declarations had no effect, so `date=all` did not list two days that were due. Version 0.4 did the same.

**Cause.** The declaration went into the record of the doubt, just after that had been joined to the run's own.

**Fix.** As for a restart. `withdraw` and `extend` held in 30 such races. `publish`, `reinstate` and takeovers were not tried.
That has since been replaced: a run that is stored in doubt takes no declaration. See [the design](../no-project-in-doubt.md).

**Cost.** None.

**Tests.** `tests/simulation/doubt_scenes.py`.
