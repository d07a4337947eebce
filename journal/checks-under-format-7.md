# The checks under format 7

A model that wrote none of the code read every change to a fault check from cda0e7b0 to 240ae248. A new excuse, rest, warm-up, longer limit or changed workload counts as weaker, even with a good reason.
[The runs](breaking-format-7.md) that it made are on another page. The tables say how each stands now, and [a later review](breaking-second-copies-and-tracks.md#the-changes-to-the-checks) has the changes since 7f0f612b.

## Weaker, and made strict again

| Change | Now |
| --- | --- |
| `checks/promises/stripes.py` passed over whatever follows a shard's checksums. So any bytes would do for an apron | The judge demands nothing there, or else zeros, exactly the bytes that the last chunk needs, and their checksum. No fault excuses anything else, since the scrub mends aprons |
| `test_ration.py` was deleted. It demanded 95% of the capacity at five times the load, behind 13 gateways. Its successors ask 90% at twice, and 80% of three sites at three times | The test at five times the load has that bound again. By hand, 2 and 13 gateways gave 103 and 100% |
| At five times the capacity, no area needed to be answered, and none of 149 was | [The rule has changed](one-admission-rule.md#some-large-answers-shorter-waits-and-answers-that-already-run), and the test demands some again |
| At five times the load, waits behind 2 gateways reached 1.18 s, where the deleted test allowed 1 | The test has that bound for 2 gateways and for 13 |
| `test_a_busy_site_is_sent_only_what_it_can_do` had no successor | `test_an_overloaded_site_behind_a_long_link_answers_all_that_it_can` has its capacity, load, round trips and bounds. The site is still sent every request, so the test demands that its machines work only for those that are answered |
| `test_fewer_large_answers_run_while_a_crowd_is_slow` had no successor | The scene `long_answers_that_already_run_leave_a_crowd_its_points` judges the points, and not the number of places. It failed until batches kept their turns |

## Still weaker

| Change | Why it stays |
| --- | --- |
| **An upload without a project may be refused** (`Unnamed`), and is then sent with one | This is the new rule. The excuse holds only for a run that the site has not acknowledged, while a fault may part it from another site. A run names its project from then on, so its later uploads no longer try the default |
| Scenes of runs in doubt make their entries with a patched rule, and two whose doubt ended during a call are gone | No upload can begin a doubt now, and a stored one refuses those calls. A scene tests that |
| `test_a_backup_from_before_the_upgrade_opens_no_private_run` and two tests of `test_out_of_step.py` expect a refusal, where the step was saved privately | The same rule. Each still checks that no outsider reads the run |
| No load runs during an upgrade, and no call crosses two releases | A lake is now stopped for a new format |
| `test_format_6.py` waits until a starting gateway has the closed site's word | The manual has that wait. The test is new, so no older demand was lost. It does not check the answer during the wait |
| `test_a_continent_reads_only_its_outline` allows 3,000 bytes for 2,100 | Answers carry their timings, and it measured about 2,670. It is no fault check |
| `test_the_watchdog_notices_a_task_that_hangs` went with the tasks | No watchdog watches the thread that quick disks share. Once that is stuck, each disk is read on threads of its own, which are watched, and `test_machine_reads.py` tests that step |
| `fill-flash` lets the simulator's count pass over a field that is stored twice | The fault restarts nodes, and `restart` has the same excuse |

## As strict

- **`faults/disk.c`** looks at every read of an `io_submit`, since one call may now span disks. It would otherwise have missed the ailing one. It fails the whole call, where a real disk would fail only its own reads, so a call with both good and bad results is not tried there.
- **The tests of mixed releases.** Each [replacement](one-release-at-a-time.md#each-deleted-test-and-what-replaces-it) under `tests/compatibility` keeps its last assertions on the data. The rollback of a half-upgraded lake is now that of a half-upgraded site.
  The test of a side stream's name stays at format 5, whose release allowed the name. `test_a_correction_has_an_extension_from_format_5` lost its rests.
- **`paper_machines.py`** gives the gateways the true cost of a read, where their estimate was five times too high. The nine older cases pass with either.
- **`test_a_long_line_that_moves_quickly_is_no_overload`** has a line of 160 for 400, and a patience of 0.2 s for 0.5. The ratio is the same, but the longer line would now be refused, so the system admits less.
- **The tests of silence and stragglers** gave way to tests of a paused machine, a slow disk and a slow helper, which judge the waits.
- **`test_degraded_reads.py`, `test_sealed_faults.py` and `test_disk_queue.py`** only follow renamed parts.
- **Seeds below 10,000,000** choose the same set-ups as before.

## Stricter

- The upgrade is killed after each of six durable steps, on both stores, and no call may wait for it. Formats 5 and 6 join the test of a site of another release.
- Six tests are no longer expected to fail: those of bugs 1755, 1822, 1959, 2742, 2857 and 2865. The tests of 1959 and 2865 were rewritten. That of 1959 now needs other sites, so a lake of one site is as it was.
- Four faults strike a flash tier, and excuse no refusal. `--restarts` had no flash, and now takes `--flash`. It still has no drained disk and no `site resume`.
  It always spares one disk with the last entry, so it could not have found [3801](bugs/3801-a-restore-of-three-machines-forgets-changes.md).

## The outside recorder

Its judge and model were [changed](an-outside-record-of-attempts.md) by the author of the code that they judge. One change is stricter, since it drops the allowance for bug 2899. One corrects the attempt of an unnumbered field, and is as strict.
The rest are weaker. They allow a receipt that omits what a wavering site hid, a `Conflict` by the sites that answer, a mirror that lacks a released key, and a second event for equal bytes. They also leave more versions of unknown state, which loosens the bounds on events and on means.
The manual's pages on attempts, mirrors and subscriptions have not changed in those points since 8d14093c, so the model was not moved to follow new code. None of the changes excuses a wrong value. The runs on the other page were judged by both versions.

## The planted deletion of a last copy

On 8fc22a23, seeds 1 to 8 all caught `last_copy_deletion`, as fields that are called lost. None of them showed it in the count of copies, which its test demands, and of 24 seeds only seed 14 did. [Three of four](last-storage-seeds.md) once did.
Without the planted bug, seeds 1 and 2 pass. For a while the test tried seed 14 first, which was weaker than a test with no chosen seed.

**The count had not gone blind. The bytes were not gone.** In seeds 1 and 2, every field that was called lost was so within 7 s of a renaming, and the last sweep read them all.
The logs show why. Repair places a volume on three of the renamed disks within milliseconds, and most of those have it already. The unchecked deletion waits for running requests, so it finds only one or two strays left.
With four or five nodes, a last copy goes only if the deletion wins that race. We did not look for the commit that changed the odds.

`tests/simulation/last_copy_scenes.py` replaces the seeds. Its load has ended before the nodes are renamed, and their disks are full, so repair has nowhere to go.
The count must report the last copy with the planted bug, and nothing without it. Two more scenes delete the volumes' files, or the shards, between two counts. Five seeds of the simulator's own dice gave the same results for the renaming.
