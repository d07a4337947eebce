# 506. Four checks are weaker than they were

**Status:** partly fixed.

**Found by** a model reviewing the fault checks.

**How it showed.** By their history.

**Cause.** Each was changed after a run had failed.

**Fix.**

| Commit | What it allowed | Now |
| --- | --- | --- |
| 60a6c5b | A withdrawal could take any time during outages | Taken back. Its tries are [judged one by one](507-judge-is-wrong-on-five-seeds.md) instead |
| 1aa0d10 | The workload names the variables in about 1% of reinstatements | Taken back. Where the record cannot say whether an attempt replaced an added variable, that may come back or not, but only with its last bytes, at its own site, and announced once |
| 4f4f503 | Up to eight seeds may be tried before one names the deletion of a last copy | Open. Each seed must still break a rule. Whether the last copy goes depends on the disks that repair draws, which any change to the lake redraws. One commit needed one seed, and another at least five, so a single seed would fail commits that have no fault |
| f82c284 | Subscribers no longer have to go on while another site is silent | It cannot be restored. That site may have saved and withdrawn the next step, so [going on breaks the order](../order-near-faults.md#waiting-for-every-silent-site) |

**Cost.** None.

**Tests.** `test_no_outage_excuses_a_withdrawal_that_takes_too_long` in `tests/promises/test_judge.py`. For 1aa0d10, `test_a_variable_that_may_have_been_replaced_comes_back_at_most_once` in `test_judge_simulations.py`.
