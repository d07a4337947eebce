# 2860. Publishing a `source` opens another run

**Status.** Fixed for publishing. Which stored name is a rescue's [no lake can know](../../docs/promises.md#what-no-lake-can-know).

**Found by.** A model testing the fixes of rights.

**How it showed.** A project had the private runs `ctl` and `ctl.side1`, the second at another site or saved first. Publishing `source=ctl` opened both.

**Cause.** Since the fix of 2654, `source` also takes the names that a rescue gives a run, and it knows them only by their form.

**Fix.** Publishing takes such a name only where a rescue has given it. [2850](2850-a-side-streams-name-joins-two-runs.md) now refuses the name for any new run.

**Cost.** Other calls by `source` still take a run that an earlier release has saved under such a name. Select it by its keys. A migration cannot mark those runs: a site that lacks `ctl` cannot tell one from a run that a rescue elsewhere had moved to that name, and leaving such a run out would make `source=ctl` silently incomplete.

**Tests.** `test_a_stored_run_with_a_side_streams_name_goes_on_and_stays_private` in `tests/compatibility/test_earlier_releases.py`.
