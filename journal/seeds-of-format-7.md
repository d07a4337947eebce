# The seeds of format 7

No full seed had run since uploads without a project are refused. These ran with `python -m checks.simulation --seed N --seconds 100`, each on the newest commit when it began, so the seed chose its faults and set-up.

## What they found

| Seeds | Rule | Whose mistake | Now |
| --- | --- | --- | --- |
| 6, of 60 s | A site does not recover | The lake's: [3501](bugs/3501-a-repair-that-never-ends.md) | Fixed |
| 10695005 | The same | The lake's: the rest of 3501, for volumes with a spare copy | Fixed |
| 10701001 | A drain does not end in 120 s | The lake's: [3553](bugs/3553-a-drain-waits-for-a-dead-request.md) | Fixed |
| 10692005 | An unexpected `Conflict` | The lake's: [3550](bugs/3550-a-request-outlasts-the-account-that-it-compares.md) | Fixed |
| 10692005 | Failing jobs | The simulator's. The fix of 3501 gave a function that it wraps another argument, and no seal worked for eight minutes' commits | Fixed |
| 10691003 | A step and its withdrawal are out of turn | The judge's: [3802](bugs/3802-one-withdrawal-for-two-rivals.md) | Fixed |
| 10692002, 10694004, 10696001 | A hung disk costs more than seconds | The workload's. A writer was asked for its project, because another site was silent, and its client tried again for 20 s before it named one. A disk hung meanwhile | A stream's writer names it after 2 s |
| 10695001, 10697001 | A sound site refuses its own client | The workload's. Its uploads over bare HTTP never named a project, though the refusal says to | They do |
| 10695001 | A site asks for the project of a run that it has saved | The workload's. It took a job's run and the one that is joined to it for one, though their keys differ | They are two |

The last three change the workload and no rule. An excuse for such a wait was not added. The judge now sees every refusal that lasts 2 s, where it saw only those that lasted 20, and writers behind a cut stand still for less of it.
Seeds 10695001 and 10697001 passed when they were run again, but that is another history.

In all, 54 seeds ended, with 1,311 faults, and 9 broke a rule. Of the 24 that had the mended workload, 2 did. None lost a field or gave a wrong value. The last ran on 65368f76.

Ten more seeds then ran, and none broke a rule: 20691001 and 20692001 at 32c2e708, and 20691002 and 20692002 with the fix of 3553, of 100 s each; and 20693001 to 20693006 at 6a788369, of 50 s. That is too few to rule out one failure in twelve.

## Tests that need luck

A change to the lake's timing gives each simulated test another history. To imitate that, we kept each test's seed, which fixes its workload and faults, and changed only the dice that interleave threads and packets. `SCENE_DICE` now does that for scenes.

| Run | Result |
| --- | --- |
| `tests/simulation` and the simulated tests of mirrors, at 7f0f612b, with three other dice. The test of repeats and [that of the last copy](checks-under-format-7.md#the-planted-deletion-of-a-last-copy) were left out | Every planted bug was found all three times. Two scenes failed once |
| Every scene that should pass, on later commits | 881 plays, with two other dice, and both sets were stopped before their end. One failed, through a bug in aprons that 5fa90bdd has since fixed |

- `new_disks_are_drained_with_a_node_that_has_changed_its_names` had met a race in the lake, [3551](bugs/3551-a-drain-before-enrolment-forgets-its-node.md).
- `a_dead_nodes_disk_serves_elsewhere_though_it_missed_writes` killed a second of the log's three holders in the very instant in which the first got its successor. The site may then refuse writes. **The scene now waits up to 2 s for that successor,** which is a new wait in a fault check. Its faults and assertions are as they were.

Three dice cannot rule out a test that fails one time in twenty. The tests on real processes were not tried in this way.

## The scripts of earlier testers

Of 35 scripts of bugs that were open at 8d14093c, 33 pass, and all 35 controls do. Of 383 that passed then, 380 passed at 65368f76, and one of the other three has passed since.
Of their controls, 380 passed at a34e44fd. Two fail as their scripts do, below. That of `full_site_thinned_runs_never_freed` could not fill its site within its 110 s on a crowded machine, and passed on idle cores.

| Script | What it gets | The test of the refusal and its way round |
| --- | --- | --- |
| `mirror_passes_a_run_that_was_in_doubt` | Its upload must [name a project](no-project-in-doubt.md) | `tests/simulation/project_scenes.py` |
| `upgrade_hides_moved_run` | Sites of two releases [save nothing](one-release-at-a-time.md) | `test_nothing_is_saved_or_answered_with_a_site_of_another_release` |
| `era5_netcdf_has_no_daily_total` | Its rain is 0, 1, 2 and so on in every cell, which is a running total byte for byte | `test_both_ways_that_a_running_totals_refusal_names_give_its_total` |
| `unit_ignores_catalog_mount` | It imports a module that has moved. With the new name it passes | `test_a_gateway_waits_for_the_disk_of_its_catalog` |

**Does the refused file cost users anything?** Real hourly amounts [almost never](bugs/3007-running-totals-in-netcdf.md) look like a running total, so its refusal meets only made-up rain.
`unsigned_ignores_valid_range` was refused too, which did cost them. It passes again, since [a marker](bugs/1113-valid-range-leaves-only-nan.md) outside the range is missing.
