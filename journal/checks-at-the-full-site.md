# The checks at the full site

Nodes with many disks, the log's holders, prepared reads, silent sites and calendars changed many tests and checks, by the hands that changed the code.
So a reader who wrote none of it read each change to a fault check from fbd8adae to 6c8b5432, commit 85381e16, and every other test that lost a line.

A new excuse, rest, longer limit, narrower workload or feature switched off counts as weaker, however good its reason. A test may go only if its rule was abolished, and then needs a successor as strict.
Numbers are pages in [bugs](bugs).

## What stays weaker

In the fault checks:

1. **A request that leaves out keys may pass over a rival, or a restart, at a silent site** (39f10cf6). Before, only one that spelt out every key could. The new rule asks for this, and the judge holds it to [only part of its terms](#filled-in-keys).
2. **The restart trial demands less than when it was written** (3f660fc7). A site with one emptied holder need not serve while any other machine is dead. The same commit brought back an excuse for seed 1042, without saying so. See [below](#the-restart-trial).
3. **The restart trial never draws the case in which the log is weaker than in 238e1e2e.** It always spares a holder. If the store and all five are set back while the other nodes that know better are dead, the site goes on without acknowledged steps. The aim was no weaker promise, and `docs/promises.md` gained a limit instead.
4. **The model lets a whole step be `mixed`** if a numbered field of it had expired before an upload behind a cut, even with equal bytes (c2b103a3).
5. **The model lets a cut-off site that holds none of a run be unaware of all its uploads,** however long before the cut they were (66ed9dc0). Either outcome passes.
6. **With `--disks`, no fault aims at two or three nodes,** and one disk alone is full only in the simulator. No seed draws that layout, so plain batches never try it.
7. **No plain seed is known to reach open steps in memory,** which need slow disks. The catalog's new reserve file also takes some of the bit flips that were aimed at the catalog. Both are their authors' findings.
8. **Two small ones.** Joined nodes are reloaded only once the status asks for it (9d0c4cd3). Earthkit's setting is taken out of each test's environment (a5ab2bb5).

In the other tests:

9. **A batch of values may be twice as large,** 5 MiB for 2.5 (a1afd36f). The bound now follows the code's own constant. One width of the window is bounded below, where it was exact.
10. **Sites' records agree after two exchanges, not one** (136fd2fa). The subscribers' tests exchange them until they agree, with no bound (107e7ff6).
11. **Nothing demands that an unused plan lapses** (4c6182a2). A bound on the memory of all plans took its place.
12. **Over a real socket, the amount of filler is set by a stub** (3c11a555). The real amount is tested on a modelled path.
13. **Fields in memory must cost no read of the disk,** where the test first demanded no turn at it (b84945e9).

## What was restored

| Demand | Lost in | Now |
| --- | --- | --- |
| At five times capacity, with every tenth request an area, some area is answered | cb035675 drew the areas at random instead | The old workload failed: no area was answered in 30 s, in six of its ten phases. ab5b380a mended the admission, and has that workload again |
| A whole answer about a simulation names its filled-in keys, and is not for `all` | 39f10cf6 said so, but judged only other reads (1141) | It holds in seeds 1140001 and 1140002, and for the 28 such answers of 71031 |
| Five kinds of fault strike nodes with several disks for 40 s | 813aadee: two kinds for 20 s | Both are run, since the longer one draws no emptied disks. It passes, and took 100 CPU seconds on a busy machine |
| A named run is repeated at a snapshot that lacks a site | b33bee0c | It passes |
| Two tests of the log propose `Drain("b")` | 8726dcde changed the letter | They pass |

## Filled-in keys

| The rule's words | The promise check |
| --- | --- |
| The answer names the keys that were filled in | Judged exactly, by name. Their values are not recorded |
| It names the sites that were not heard | Judged only if that site held a rival or a restart. Otherwise an answer that names nothing passes |
| In every format, or it is refused | The client's extractions and downloads, JSON and Polytope's CoverageJSON. EDR's marks are not recorded, so it gets no excuse either |
| `all` stays refused or partial | Judged |
| So do joins, open ranges and ranges that need `by` | Not judged |
| A key is filled in from what the site was last known to hold | **Not judged.** Every field of the workload has the same values for the keys that are left out. A lake that ignored the summaries would pass. That is left to the scenes in `tests/simulation/site_scenes.py` |

So the excuse is no wider than the one for a request with every key, and needs a fault between the two sites. It is sound, but the check proves little about filling in. A run that differs only in a left-out key, at another site, would mend that.

## The manual's new sentences

Each was written after the lake and the model had disagreed, and the model then followed it. Agreement in these corners is therefore no independent evidence.

| Sentence | Verdict |
| --- | --- |
| Attempt 0 takes no step by repeating it (70072) | **A sound rule.** Only a higher number takes a step, and 0 is no higher than none: it already replaced nothing. The step stays unnumbered, so any attempt may add to it. The model still demands one outcome |
| `lake.step` is refused only a field that no site serves (72046) | **A sound rule.** The step gains no key, since another site has it. Other bytes still need a whole step and a higher attempt, or `replace`. The model now demands that the call succeeds. "Without `part`" came with it, and only defers to the rule for parts |
| An expired numbered field counts as other bytes | **An excuse,** on the safe side. A sound step is called incomplete because the lake kept no digest |
| An upload that its site has not heard of counts as coming later | **An excuse.** A writer cannot tell what a site has heard, so the same calls have two outcomes |

[Other histories](reference-model.md#since-then) still disagree, and the model was not changed for them.

## The restart trial

| Commit | Draws a holder's disk moved into a dead machine, with an empty one in its place | Must serve with one emptied holder and another machine dead | Must serve in the end after a swap and two emptied disks |
| --- | --- | --- | --- |
| e1a43d93 | Yes. Seed 1037 lost steps | Yes | No |
| c8db1c9f | No | Yes | Yes. Seed 1042 failed |
| 3f660fc7 | Yes | No | No |

c8db1c9f answered a loss by no longer drawing it. 3f660fc7 mended the lake and draws it again, which was right. The middle demand cannot return, since the site cannot tell that case from the first.
The last could, if a site whose store is lost rebuilt itself there without a rescue. Seed 1040 has no excuse, and was failing when last run.

The trial uses only SQLite and nodes with one disk. It finds a loss by the next step's sequence, and reads values back only if fewer than two disks were set back or emptied.

## By commit

| Commit | Verdict | What changed |
| --- | --- | --- |
| 85381e16 | Stricter | Late expiry is bounded, an upgrade has more calls and checks, and a snapshot may not give a day that has wholly expired. Two histories release a copy where they withdrew it, by the new rule |
| a6f916b4 | Stricter | New scenes of a site's last gateway |
| c2b103a3 | **Weaker** | 4 above. Its half about attempt 0 is as strict |
| e88a7fcf | Stricter | New scenes of silent sites |
| f1ab1b5f | As strict | The model demands success for `Conflict` in one case |
| 16c69005 | Stricter | Calendars are refused before format 5 |
| 0c04b788, 9bc97e14 | Stricter | New tests of nodes with several disks |
| bfc6709f, de47942d, 9b024b12 | As strict | A comment for mypy, a mistyped call, and a planted bug's return value |
| e1a43d93 | Stricter | The restart trial, and power cuts on real processes. Tests of retiring and stand-ins gave way to tests of holders, with their rule. But see 3 |
| 1e6be767, 9f31c515 | Stricter | New scenes of copies and of siblings |
| c8db1c9f | **Weaker** | Dropped a case that lost steps. Undone by 3f660fc7 |
| b33bee0c | **Weaker** | Swapped one request at a snapshot for a harder one, and added a scene. Restored |
| 404f7c5f | Stricter | `--disks`, within the limits of 6. Other seeds draw what they did |
| 2db7036b, cacb5745 | Stricter | The suite runs `--disks` and `--restarts` |
| 39f10cf6 | **Weaker** | 1 above. Its rule about naming is new |
| 807dbff8 | As strict | Stops setting a constant that is gone |
| 813aadee | **Weaker** | A shorter run with fewer faults. Restored |
| 66ed9dc0 | **Weaker** | 5 above |
| 1ec7291e | Stricter | A gateway inherits earthkit's setting |
| a5ab2bb5 | **Weaker** | 8 above. That gateway keeps the setting |
| 99af18ff | As strict | Prints tracebacks |
| 3f660fc7 | **Weaker** | 2 above, though stricter about losses |
| 9d0c4cd3 | **Weaker** | 8 above. It also demands that no job is left failing |
| 1e62f1f4 | Stricter | The reader's own, which nobody else has read |

Three more tests went with their rules, and have successors as strict: a series that keeps its disks (`test_ring.py`), popular fields in the page cache (`test_followed.py`), and 30 February as a bad date (`tests/query/test_calendars.py`).
The page's test now demands that a silent site's runs are remembered. The other edits follow renamed code.
