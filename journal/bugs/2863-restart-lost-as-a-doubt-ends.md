# 2863. A restart is lost as the doubt about its run ends

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests against the promises.

**How it showed.** Runs were begun behind a cut, so that their project was in doubt, and restarted as the link returned. In 3 of 30 the restart was acknowledged, and the old attempt was served as whole for good. Version 0.4 did the same.

**Cause.** The restart went into the record of the doubt, just after that had been joined to the run's own.

**Fix.** A restart of a run in doubt looks for the run again once it is recorded. If the owner has been settled meanwhile, it is done again, which is safe.
That has since been replaced: a run that is stored in doubt takes no restart. See [the design](../no-project-in-doubt.md).

**Cost.** None.

**Tests.** `tests/simulation/doubt_scenes.py`.
