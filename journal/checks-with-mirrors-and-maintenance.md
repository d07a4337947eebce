# The checks with mirrors and maintenance

A reader who wrote none of the code read each change to a fault check from 37461c06 to 898c9602, and the other tests that lost a line.
The verdicts come from the diffs. No check was run against a broken lake to see it fail.

A new excuse, rest, warm-up or longer limit counts as weaker, however good its reason. A commit with one weaker part is listed as weaker.
Of ten commits to the fault checks, five are weaker and five are stricter.

## Fault checks

| Commit | Verdict | Reason |
| --- | --- | --- |
| d64a0e46 | **Weaker** in three ways, stricter in one | The model excuses more `mixed` marks and more unlisted gaps, and takes a rule of rank from the lake. See below |
| 60a0138b | **Weaker** | A reinstated field that is past its least lifetime, and does not come back, may now count as expired. The manual already allowed that |
| f41803e5 | **Weaker** | If two disks or more were emptied or set back, the restart trial lets a site refuse a resent step for the whole limit. The next step must then be taken, with a sequence that proves the refused one saved. So nothing demands there that a writer's retry ever succeeds |
| 13d0e644 | **Weaker**, with one new demand | "Half a step is delivered" has a new excuse: the request names a grid, the field was saved anew on another, and it is listed as expired. Six assertions bound the excuse. Delivering that field is a new breach |
| d2172720 | **Weaker** in one scene, stricter in three new ones | After a target with one released field is wiped and refilled, status had to count no lost field. It may now count one, and the commit's message does not say so. The new scenes are a refill with nothing released, and a source that is cut or paused midway |
| 13cc7d4b | Stricter | It adds a restore of the catalog with every holder, and a start with `never_restored` |
| 4bec8d08 | Stricter | It only adds the scenes of mirrors |
| 81006c02 | Stricter | It only adds a test that adds and removes a disk of a running node |
| 4b8fb3a0 | Stricter | A token of the same subject outside the project must neither see a mirror nor take it over |
| 25029073 | Stricter | It only adds the scenes of maintenance |

### The model in d64a0e46

1. **Weaker, with the manual unchanged.** An expired numbered field at any site lets a step be `mixed` after a cut. Before, it had to be at a site that missed the upload. It must now be of an earlier attempt, which narrows the excuse a little.
2. **Weaker, with the manual changed to fit the lake.** The expired half of a step need not be listed if its key was withdrawn. The model excuses a withdrawal of any version at any site, even one that has since expired. Seed 75672 was settled with this weaker promise.
3. **Weaker, with the manual changed to fit the lake.** After a cut, a field takes the rank of a higher unnumbered upload of its key, and loses its number. The model still demands one outcome, but it is one that it used to reject. The manual says this of rivals, while the model does not ask whether the bytes differ.
4. **Stricter.** Any restart of a variable used to excuse the gaps among its expired steps. Now only one that leaves it no lasting step at an answering site does.

## Other tests

| Commit | Test | Verdict | Reason |
| --- | --- | --- | --- |
| 5610141d | Seeds 75981 and 76610 leave `test_histories_that_disagree.py` | Stricter | The same calls and seeds must now pass in `test_model_histories.py`, against an unchanged model |
| d64a0e46 | That file is deleted, with 75531 and 75672 | **Weaker** | The same calls and seeds must now pass, but against the model as loosened in 1 and 2 above |
| 6b8b9c2a | `test_conservative.py` | **Weaker** | A map on HN32 may read 0.2 of the fields' bytes, where it was 0.1. The target 7/11, whose columns do not divide the circle, became 7.2/11. Two excuses for its edge columns went with it. The test is newer than 37461c06 |
| cfb602b0 | The wide CSV in `test_formats.py` | As strict | Daily means replace yearly ones, which its twelve days cannot give |
| 13cc7d4b | `test_an_entry_goes_to_holders_only_and_needs_two_machines` is renamed | As strict | "Holders only" was abolished. The disks asked are still compared exactly, and a new test fixes the spares' turns |
| c6ec1ebb | `test_interpolation.py` | As strict | The refusal must name the third method too |
| 4bec8d08, bc6ec04f | `test_copy_rounds.py`, `test_overtaken_copy.py`, `test_copies.py` | As strict | They follow moved code, with the same assertions |
| 13cc7d4b, 81006c02, ba308584, 31b3436d, 2d267c16, ef5de6c7 | `test_belief.py`, `test_gathering.py`, `test_at_once.py`, `node/bench.py`, `test_selections.py`, `test_conservative.py` | As strict | The changed lines are signatures, imports and fixtures |

## What the checks do not demand

- The histories in `test_equal_bytes_behind_a_cut.py` were expected failures at 898c9602, and not strict ones.
- The promise check and the simulator's random faults have no `never_restored`. Only written scenes and tests try that. They have since [gained mirrors and maintenance](checking-mirrors-and-maintenance.md).

## From 898c9602 to the release of 0.4

Another reader, who wrote none of these commits, sorted them by the same rule. The list has every commit since e4f42982 in `checks`, `tests/promises`, `tests/simulation`, `tests/cluster/failures` and `tests/compatibility`, and four others.

| Commit | Verdict | Reason |
| --- | --- | --- |
| 9b038f6c | **Weaker** | A reread field had to have exactly a stored variable. One with no standard name may now have any, even a wrong one. Its two other changes follow a signature and a message |
| 28eec09b | **Weaker**, as a change of timing | The janitor used to be cut off at the first repair's fill, and now only once every repair has logged its disk. The assertions are the same, but the test no longer meets a repair whose proposal is under way at the cut |
| 622271ba | Stricter than the two above, but each test is still **weaker** in one way than before them and than at 238e1e2e | The janitor is again cut off at the first fill, and also at the twelfth. But the test waits for every repair to end during the cut only if all twelve had come to their fill. So a repair that has yet to log its disk no longer has to end during the cut and be found anew after it. A reread field must again have exactly one standard name, which the test takes from the product's own `standard_name_of`. The client puts that name over the stored one for `2t` and `tp`, so a wrong stored standard name for those two would now pass. Since 238e1e2e the stored periods are also sent again with `endoffset=stated`, which was [already judged](checks-under-the-explicit-rules.md) as 35e80bf1 |
| 5fa1ebd0 | As strict | A run's digest leaves out the end of a folder's name where an error was cut short. It already left out the whole name, and no rule of the judge changes |
| 09afa414, 87526c88 | As strict | Only names and comments change |
| 77a66bc9 | As strict | Two simulations on virtual time run side by side, with the same seeds and assertions |
| df06bce2 | As strict | It mends the arguments of a call that 8658ad98 had added |
| 80a243f5 | As strict | A new statistic must still be refused before format 5, with the same words. The error is now `BadRequest`, and was `Unavailable` |
| 9fc0b256 | Stricter | The histories of equal bytes were expected to fail, and must now pass |
| 5500b6e2 | Stricter | It takes back the excuse of d2172720, so status must again count no lost field. It adds the scenes of usage |
| 0191311b, eda2cb8a, 8e5d401a | Stricter | They only add scenes of mirrors and copies |
| b3be2e30 | Stricter | It only adds scenes of stopped, restarted and rescued sites around a maintenance |
| 4b73d688 | Stricter | It only adds scenes of a long request across an expiry |
| e4a05f97 | Stricter | It only adds a test that a released field is no loss |
| cb8497d2 | Stricter | It only adds a test. That does not assert that any field went missing, nor the reason `lost` of the commit's subject |
| 8658ad98, 36bb9fa3 | Stricter | They only add refusals of new statistics beside an older site |
| 7c6a948a | Stricter | It only adds the scene of bug 1320 |

That reader's own commits were [sorted by a third](breaking-the-release.md).

| Commit | Verdict | Reason |
| --- | --- | --- |
| b13a7fa9 | **Weaker** in one way, and otherwise stricter | Also in plain histories, a cut may now come before the other sites have heard of the last upload |
| 6542eab8 | **Weaker** | It allows three more outcomes with mirrors or maintenance. For one of them, the manual was changed to fit the lake |
| a9e84292 | **Weaker** | After seed 123 had failed, the judge excused a source's first steps near a fault that parts it from the target. The manual already did |
| 0e9a9f9b, 627fc012, edf7247a | As strict | The player connects anew, each planted bug has its own history, and a last part follows the manual |
| 5202f9c6, 21cb07b3 | Stricter | They add the second workload |
