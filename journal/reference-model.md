# A reference model of the explicit rules

**The problem.** The old model had learnt the lake's guesses, excused three known cases, and never wrote at a silent site. Format 5 replaced those guesses.

**What we did.** Someone who had not read the new source rewrote [the model](../checks/histories/README.md) from the manual. Each kind of disagreement was shrunk, and led to a fix of the lake, a sentence in the manual, or a correction of the model.

## The options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| A sentence has two meanings | The model keeps both, mostly for a whole history | Copying what the lake does, which checks nothing |
| What a subscriber hears | One exact list for each key | The old optional repeats, which version identity made needless |
| Keys that both sides of a cut changed | Counts, and the last event | One order, which the manual does not give |
| How to draw cuts | An upload is often repeated on the other side: 184 changes at the silent site in 500 histories | Independent calls: 60 in 400 |

## What it found

All of these are fixed.

- A release freed superseded fields that no other site had, and so ended the snapshot that undoes a restart.
- A site that came back hid bytes equal to the new attempt's, and subscribers heard them three times.
- A late subscriber heard a correction before the reinstatement that it corrected.
- A release counted as a restart, so a withdrawn variable was not missing from `param=all`.
- A forecast's superseded steps were called absent, and its snapshot gained gaps.
- Fields were called `mixed` with no cut, in two ways.
- A higher attempt that repeated one rival hid both, and a part could change a step that its attempt had saved.

The promise check also found a step that was announced several times, once it had expired and been sent again.

## The long runs

The goal was 5,000 histories with no disagreement. **It was missed.**

| Run | Commit | Result |
| --- | --- | --- |
| `checks.histories --seeds 60001:65001`, in batches of 500 | The newest for each batch, from c0acd83a to ea1ee6c7 | 28 of 5,000 disagreed |
| `checks.histories --real --seeds 50001:50101` | bfb8ba42 | 2 of 100 disagreed. Both now agree in the simulator |
| `checks.histories --real --seeds 51001:51101` | adb6e594 | All 100 agreed |
| `checks.simulation --seed 201 --seeds 28 --seconds 60` | 88077128 | All kept the promises, through 383 faults and 67,674 calls |

The 5,000 made 1,852 changes at a silent site, 3,809 restarts and 915 releases, and 978 were forecasts. They left out 449 calls, most of them parts of two times at once.
Nine of the 28 were the false `mixed`, and 14 agree since the model was corrected. These five were left. `--seeds N:N+1` plays each.

| Seed | What happens |
| --- | --- |
| 62643 | A snapshot lists fewer gaps once a later restart covers an expired step. Its values are right |
| 63273 | One call reinstates steps at two sites, and a resumed subscriber hears them out of time order. [Fixed](bugs/1000-reinstated-steps-out-of-order.md) |
| 64592 | A correction settles two rivals, and the step is withdrawn. A resumed subscriber hears that, and then an expired backfill. [Fixed](bugs/1001-backfill-after-the-last-withdrawal.md) |
| 64084 | A variable with no number is called `mixed`, though the attempt behind the cut sent only the bytes of a withdrawn field. [Fixed since](bugs/992-withdrawn-bytes-mix-a-step.md) |
| 63009 | One attempt sends a step's parts to two sites, and the last part at the second gets a `Conflict` that the manual does not give. [Fixed](bugs/997-last-part-refused-for-another-member.md) |

## Wrong guesses

The model's mistakes were nearly all about uploads with no number and about rivals. It took attempt 0 for no number, let a low number pass `replace`, and read "version" as one field's where the lake means a step's.
Those are the manual's hardest sentences. New kinds of disagreement still came about once in 500 histories at the end, so more remain.

Commands on older pages of this journal that say `supersede` or `job=` need commit 238e1e2e.

## Since then

The five seeds above were the lake's faults, and are fixed: bugs 992, 997, 1000, 1001 and 1040.

| Run | Commit | Result |
| --- | --- | --- |
| `--seeds 70001:71001` | fbd8adae | 3 of 1,000 disagreed. Two were the lake's faults, and 70072 led to a new sentence in the manual |
| `--seeds 73001:74001` | 10783e39 | All 1,000 agreed |

One history that was drawn with more cuts still disagrees. The lake lets attempt 1 add a variable beside attempt 0's field, where the model expects `Conflict`.
By our reading, the lake ranks keys and the model versions. That field has a rival with no number, which ranks higher, so its key counts as having no number. Reads of the key get `Conflict` until one rival is withdrawn.

```sh
python -m checks.histories --seeds 1:2 --calls 'ingest members=2 params=165 days=3/4 site=orca attempt=0; ingest members=2 params=165 days=4 site=orca attempt=1; cut site=lynx; ingest members=2 params=165 days=3/4 site=lynx; heal; ingest members=2 params=167 days=3/4 site=lynx attempt=1'
```

On 035c30ed, which has prepared selections and reads a copied run once, all 600 of `--seeds 74001:74601` agreed.

On d3b03801, four of the 2,000 of `--seeds 75001:77001` disagreed. They were found too late to fix, and their causes are not traced. `tests/simulations/test_histories_that_disagree.py` has each, shrunk, as an expected failure.

| Seed | What happens |
| --- | --- |
| 75531 | One variable of a step has expired, and a higher attempt sends the same bytes again behind a cut. The other variable, at the silent site, is called `mixed` |
| 75672 | After an expiry and a restart, `all` lists one gap of a partial answer, but not a withdrawn field in the last step |
| 75981 | An upload with both `attempt` and `replace` hides one rival, and its receipt counts two |
| 76610 | A lower attempt's part repeats a field that another site has, and gets a `Conflict` that the model does not give |
