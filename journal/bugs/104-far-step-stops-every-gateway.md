# 104. One field with a far step stops every gateway

**Status:** fixed.

**Found by** a model testing the storage core.

**How it showed.** A run had steps of 0 to 4 s, and its next forecast one step of 700,000 days. Every gateway of the site exited,
and did so again at each start (B1, S13). Only a rescue helped.

**Cause.** The rule that infers a schedule listed every second up to that step, which takes 450 GiB. The entry was committed by then.
A gateway exits when a rule raises, and met the same entry at its next start.

**Fix.** Schedules are compared, and axes searched, by arithmetic. The rule gives the same outcome as before wherever it had one, so it
needs no new format, and a lake that was left broken opens as it is. `ls` listed the same seconds, and now does not. Whatever else lists
an axis is refused past 5,000,000 values, which affects only requests for that run.

Any other rule that raises still stops a running gateway once, since its requests hold the half-changed state. But at its next start the gateway rebuilds the
catalog from the nodes without that entry. It does so only if the entry is the last, and the error is not one of memory or of the machine: then every gateway failed on it alike, and
none has acknowledged it. Trying each entry on a copy of the state before the commit would avoid the exit too, but doubles the catalog's memory and time.

**Cost.** None was seen.

**Tests.** `tests/cluster/failures/test_rescue.py::test_a_gateway_starts_again_without_an_entry_that_cannot_be_applied`,
`tests/query/test_long_axes.py`, and `tests/cluster/writing/test_extreme_inputs.py`, whose seeded test sends extreme dates, steps,
levels, keys, attempts, schedules and expiries beside a sound run. `EXTREME_SEEDS=0:600` runs more seeds. It found one more fault: a `--set param` of
30 digits raised `ValueError` in the client. The first test was seen to fail with the rebuild taken out.
