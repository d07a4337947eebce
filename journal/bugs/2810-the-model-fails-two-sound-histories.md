# 2810. The model fails two sound histories

**Status.** Open. The check is at fault, and not the lake.

**Found by.** The reference model, in wide seeds 8004 and 8021.

**How it showed.** In both, a site saves another site's bytes again behind a cut, with another expiry.

| Seed | The complaint | Cause |
| --- | --- | --- |
| 8004 | A field is never announced | Both copies lived at once, so they are [one version](../../docs/subscriptions.md#two-versions-of-one-field), which the subscriber had heard of. The model joins two versions only if both are readable at the heal |
| 8021 | An acknowledged field is gone | A higher attempt hid the lasting copy, as its receipt said. The other copy stayed until its own, earlier expiry. The ledger has one expiry for all copies, so it still demanded the later one |

Of the wide seeds 8001 to 8200 and 8301 to 8325, three more disagree, and the lake is right in each. 8117 is like 8004. So is 8120, in which one restart hid both copies.
In 8314 a mirror's site returns with `--stopped`, and copies a step before it expires. The model lets the time pass first. Those two have no test.

**Fix.** None was made. Each would let a history pass that fails now, and there was no time for a second reader.

**Cost.** A long run of wide histories reports these, and someone must read them.

**Tests.** `test_equal_bytes_with_two_expiries_agree_behind_a_cut` in `tests/simulations/test_histories_with_faults.py` is expected to fail.
