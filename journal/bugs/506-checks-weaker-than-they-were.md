# 506. Four checks are weaker than they were

**Status:** partly fixed. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by** a model reviewing the fault checks.

**How it showed.** By their history.

**Cause.** Each was changed after a run had failed.

**Fix.**

| Commit | What it allowed | Now |
| --- | --- | --- |
| 60a6c5b | A withdrawal could take any time during outages | Taken back. A sound lake again fails if a site is away for 120 s on end, as in seed 830049 (507) |
| 1aa0d10 | The workload names the variables in about 1% of reinstatements | Taken back. Attempts are now explicit, so the workload knows which variables come back |
| 4f4f503 | Up to eight seeds may be tried before one names the deletion of a last copy | Open. Each seed must still break a rule. Whether the last copy goes depends on the disks that repair draws, which any change to the lake redraws. One commit needed one seed, and another at least five |
| f82c284 | Subscribers no longer have to go on while another site is silent | It cannot be restored. That site may have saved and withdrawn the next step, so [going on breaks the order](../order-near-faults.md#waiting-for-every-silent-site) |

**Cost.** None.

**Tests.** `test_no_outage_excuses_a_withdrawal_that_takes_too_long` in `tests/promises/test_judge.py`. For 1aa0d10, `test_the_workload_never_narrows_a_reinstatement` in `test_workload.py`.
