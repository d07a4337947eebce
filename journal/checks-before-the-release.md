# The checks before the release of 0.4

A reader who wrote none of the lake read each commit from c58878a0 to 178e7131, the final source, that changes the model, the judge or an existing line of any test.
Commits that only add tests are not listed. A new excuse, rest, warm-up or longer limit counts as weaker, however good its reason.

## The model

| Commit | Verdict | Does the manual support it? | What we did |
| --- | --- | --- | --- |
| 5a24ba69 | As strict, but it demands the opposite outcome: a takeover ends a silent site's withdrawn fields too | Yes, for the model's two variables. See [below](#a-withdrawn-field-after-a-takeover) | Found bug 1620, which fdb8038e fixed |
| 802f17c3 | **Weaker** in the model, which may now accept `Unavailable`. Stricter in four scenes and a test. One old test withdraws before its loss, and a new one demands the refusal for the old order | By a sentence of the same commit. The refusal replaces the hiding of the only readable version | Nothing. The scenes fix the outcomes that the model leaves open |
| 446e9b5f | **Weaker.** A correction need not inherit the expiry that a mirror was about to give | In part. The manual says "its first few seconds", and the model allows any time until its next `wait` | A scene demands it after 10 s (6f962224) |
| 0d2b2847 | **Weaker.** The events of a key that a mirror may have copied back are only counted | No. An upload of the same bytes should give no event | Filed as [1621](bugs/1621-restart-hides-a-replayed-copy.md), which 1636096b fixed. The model still accepts the old outcome, so only that commit's scenes hold the fix |
| a6a34a6e | **Weaker:** a choice that names a withdrawn step with no rival may be refused. As strict for attempt 0 | Yes, but the manual demands that refusal | The model demands it, unless the step may have expired (6f962224) |
| a6219cc2 | **Weaker** twice. A mirror may copy an overdue step, and new keys no longer count as the other half of an expired step | Yes. An expiry is a least lifetime, and a mirror copies all that fits | The second holds only for a mirror's keys at its site (6f962224) |
| b2adc8ff | **Weaker,** with the manual changed to fit the lake. One `mixed` mark is no longer demanded, and a replay that hides a rival now hides them all | By two sentences of the same commit | We read it before it landed. Both outcomes follow from the rules with no cut, so it excuses no loss |

The narrower model agreed with the lake on 40 drawn histories that end in a second withdrawal with `site`.

### A withdrawn field after a takeover

Orca has attempt 1's `2t`, and Lynx has an unnumbered `msl` that its owner has withdrawn. Attempt 2 sends a new `2t`, and the owner then reinstates `msl`. We played that in the simulator.

The result is the same with and without a cut. `reinstate` returns 0 steps, and requests list `msl` as `superseded`. An earlier snapshot still gives its bytes, and the lake accepts them again.
So no readable field is lost, and no answer is silently short. What the owner loses is the undo, and only the receipt's 0 says so.

With a third, readable variable at Lynx, the upload is no takeover, and gets `Conflict` when there is no cut. Behind a cut it still ended `msl`. The model has only two variables, so it could not find that.

### A mirror's expiry

A step of one hour was saved at the site of a mirror of one year, and corrected at another site. After 0 or 2 s the correction lasted an hour there, and after 5 s a year. The mirror's own copy lasted a year each time, so nothing that was promised is lost.

## Other tests

| Commit | Verdict | Reason |
| --- | --- | --- |
| c58878a0 | **Weaker** in the letter | Files that are kept aside count by their blocks, and not by their length. Holes take no room, so this is the right measure |
| caf4d8be | **Weaker** | A second file may free a volume's bytes. It acts only on the cache's folder, but nothing tested who puts files there. 8783b39e does |
| 7955c435, b9ffd00e, 66dd44c8 | As strict | Stand-ins follow new arguments. The first does not touch `test_removal.py` |
| 4c08a1f6, fd15f184, c77d6b28, c36291cb, d09790a8, ea7e6771 | Stricter | New scenes or tests. The changed lines are imports, lists and fixtures |
| d8ceb404 with 738b661f | **Weaker** in one line, otherwise stricter | A scene moved, and then looked for an expired field at one site only. 6f962224 restored that |
| 028ae3b4 | As strict, with less reach | The tests of sealing now write packed notes. Only `test_packed_notes.py` among them writes the earlier form |
| 021c95be | Stricter on the whole, with a **new wait** | An expected failure must now pass, but has 90 s in which steps may still show as lost. The manual's sentence came with it |
| 3af26fc5 | Stricter | The manual's commands must work without another site's address |
| b4684777 | Stricter | Its new wait of 3 s is only in the two new variants |
| eca0ff2e | Stricter | The recipe for FDB is skipped less often |
| a74acd23 | As strict | It expects 4 results, for two parameters and two months |
| 8b1d0b04 | As strict | Paper sites take the new step of upkeep, and a scene runs the real one |
| 7dfe6874 | As strict for values, **weaker** in reach | The tests of the event loop's reads went with that code. Two have no successor: that one hung disk holds up no other's reads, and that abandoned reads spoil no later ones. The promise check with `--disks` covers the first |
| 4469dbe2 | **Weaker** in the letter, stricter in effect | It adds a second's warm-up, and changes the stalls and the load. By its author, the test passed without the rule before |
| 74036fa0 | Stricter in effect | The scene mirrors a part of each step. By its author, whole steps passed without the fix |
| 2b2ca097 | As strict | It demands the new order of turns, and the same limit for each turn of the loop |
| 5f5a1192, 32f33c60 | Stricter | New tests. The changed lines are imports |
| 8f8d394b | Stricter | A hung or failing disk now stops direct reads too. Earlier runs of the promise check let those through |
| dc446775 | Stricter | It is the reader's own, like 8783b39e and 6f962224, and nobody else has read the three. It adds `--cached`, and the census counts a cached file as no copy |
