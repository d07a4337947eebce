# A waiting part's schedule replaces that of another waiting part

**Status.** Fixed. The fix of 726 had left it.

**Found by.** A model testing the fixes of reads and schedules.

**How it showed.** Two writers sent different levels as parts of a run's first step, each with its own schedule. The second's shorter forecast then held for both, and the first's absent step was not missing (Q12, B5).

**Cause.** `_is_all_there_is` looked for other levels only in streams, which a part that waits has not joined.

**Fix.** It also counts the variables of waiting parts.

**Cost.** An upload with a schedule that is new reads the site's waiting parts once.

**Tests.** `tests/cluster/reading/test_declared_schedules.py`.
