# 507. The judge is wrong on five seeds

**Status:** partly fixed. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by** the simulator, and for seed 3261 the promise check.

**How it showed.** These seeds broke a rule on their commits although the lake did no wrong. So did [1303710](121-full-site-never-frees.md).

**Cause.**

| Seed | The judge's mistake | Now |
| --- | --- | --- |
| 1303103 | It told extracted fields apart by their values alone, and two days had the same constant field | Fixed |
| 1200609, 951013, 830049, 2200002 | It counts all tries of a correction as one call, and a site that it needed was away for 120 s | Fixed |
| 3261 | It charges a later restart of both gateways to a hung disk, as in row 409 | Fixed for a kill, a pause or a power cut |
| 870245 | The run's end leaves a bare upload one try, which met a gateway that was losing packets | Open |

We ran 1303103 again on 69555ef5. The other readings are from [earlier](../last-storage-seeds.md) [entries](../promise-check.md#seed-3261).

**Fix.** A field is looked up by its key and its values together, so it must still have the values of a version of its own key.
The first rules for the others [were taken back](../open-seeds.md#three-excuses-that-were-taken-back). [Narrower ones](../checks-under-format-6.md#the-judges-three-mistakes) have replaced two of them.

**Cost.** None.

In 2200002, on 9a851632, a withdrawal that named no site took 131 s. Each of its six refused tries ended in about 20 s. It must hear from all three sites, and one or another was down or cut off until 2.3 s before it was acknowledged.
A rule that passed such a change, if its sites had been within reach for at most 10 s, was taken back as a new excuse. Its stricter half stays: each refused try needs a fault that explains it.

**Tests.** `test_two_days_may_have_the_same_values` in `tests/promises/test_judge_answers.py`. `test_a_correction_may_wait_for_a_site_that_stays_down_and_for_nothing_else` in `tests/promises/test_judge_tries.py`. 870245 has none.
