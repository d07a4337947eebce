# The checks under the explicit rules

The new rules changed about 190 files of tests and checks, mostly by the hands that changed the code. So a reader who wrote none of it read every such change from 238e1e2e to 70e191fc.

A new excuse, rest, longer limit, operator's act or feature switched off counts as weaker, however good its reason. A test may go only if the rule that it demanded was abolished.
Numbers are pages in [bugs](bugs).

## What stays weaker

In the fault checks:

1. **The simulator runs `accept-clocks`** at each site that was wholly down after a gateway's machine had lost power, however long before. Nothing demands any more that such a site expires steps on time by itself, and it does not.
   In three seeds of power cuts, the nine sites were 4 to 52 s late, where 4 s are allowed. The delay is now bounded before it is accepted.
2. **During an upgrade, reruns, corrections, withdrawals and reinstatements may get 503** for as long as it takes. They had to succeed. Rolling upgrades from formats 1 to 3 are gone, with four tests of mixed releases. The new rules allow both.
3. **Nothing is withdrawn or reinstated behind a cut.** In the promise check, up to 60% of these calls named one site, and went through a cut. Now they wait for every site, and their writer makes no other change meanwhile.
4. **A rescue into another store** needs a move order, a wait until the gateway has seen its nodes go, and a restart. Without the wait the order is refused.
5. **The model lets a snapshot give an expired field** while any field of that day may still be kept (824).
6. **The model leaves more open than when it was first written.** Eight later commits loosened it while it was being played against the lake, and the manual gained only a dozen lines meanwhile. So histories that agree do so with a model that was fitted to the lake in those corners.
   It also accepts a step of two attempts after a cut, if answers mark it `mixed`. The old model demanded that the rest be hidden.
7. **A stored period with two ends** is replayed only with `endoffset=stated`.

In the other tests:

8. **Raised bounds.** A NetCDF file of several models may be twice as large. A global mean may move 2,100 bytes for 2,000, and moves 2,057. A plain socket may take 30 s to close for 0.5 s, and only a gateway's listener is tested.
9. **Sound requests that were answered are refused:** output that became denser or longer until it is declared, 16 forms of station table and many wordings of titles, and GRIB files with free text or megabytes of padding.
   The property test that later output never spoils an answer has no successor, since that no longer holds.
10. **A job whose tokens at two sites have two subjects** can no longer restart or correct its run. Its test now uses one.
11. **Subscribers on logs of format 4** lost their model test, with its five pinned seeds, though sites serve that format during an upgrade. Its author reports that 1 of 400 such histories disagrees.
    The test is back with those seeds, as `tests/gateway/test_events_of_format_4.py`. One of them failed, by [1002](bugs/1002-copy-of-format-4-changes-its-original.md), and further seeds found [1003](bugs/1003-reinstated-before-a-later-version.md).
12. **Ten expected failures now demand less than they did,** as the second table shows, and seven still fail.

## The fault checks, by commit

| Commit | Change | Verdict | Restored |
| --- | --- | --- | --- |
| b3a44fdd | The simulator accepts clocks | Weaker (1) | In part: expiry may be only as late as the outages were long, plus 20 s each for the age of the last note. A planted delay of 600 s is found |
| b3a44fdd | The test of unlabelled disks restarted the gateway, let the site stop serving, and waited 90 s for 20 | Weaker | Yes, with one lake for each disk |
| b3a44fdd | A rescue into another store | Weaker (4) | No: the lake fails |
| b3a44fdd | A copy's disk is refused, and the site's own is then vouched for | Stricter | |
| b3a44fdd | `tests/skipping.py` switches off the last minute of doubt | Weaker in form. It already switched off the slow catching up, and `test_clocks.py` tests both | No |
| 14d4a0f0 | A sequence from before a rescue must be refused | Stricter, but the dates were no longer compared | Yes |
| a740e76c | Lost fields come again with a number | As strict | |
| 1de64ca2, 08190637, c7a9ffab | Planted bugs follow renamed functions. A stored attempt must keep a lower one out | As strict | |
| 038270a9 | Clocks are accepted at more sites, after seed 1 had failed | Weaker (1) | As above |
| 038270a9 | A site on full disks must serve reads | Stricter | |
| 35e80bf1 | Stored periods are sent again with an option | Weaker (7) | No: the rule is new |
| b5b2959e, a6012ef9 | A rescue's files stay private at other sites | Stricter | |
| fe4ca595 | The promise check's judge | As strict: no excuse or limit changed | |
| fe4ca595 | Its workload lost orders for one site, and restarts with no number. Steps and backfills in a restarted range give a number | Weaker (3) | No: these calls were abolished |
| c12773ee | No reinstatement is narrowed | Stricter | |
| a5948f70 | The model has no known case, and writes on both sides of a cut, with two writers and forecasts. Receipts and events' keys are exact. Events of rival versions are only counted, but were not drawn before | Stricter | |
| a5948f70 | Any snapshot may give expired fields | Weaker (5) | In part |
| a5948f70 | A claim behind a cut hides only its own keys | Weaker (6) | In part, by f7d3c9b3: the rest must be marked |
| 6b1084aa, 38451820, 902472d5, bfb8ba42 | The model reads the manual otherwise. 38451820 brings back a tolerance that the old model had | As strict as the old model | |
| 86b57973 | More rivals and releases are drawn | Stricter | |
| 86b57973 | Three cases of unnumbered fields may have either outcome, and expired steps show no spacing after a restart | Weaker (6) | No |
| 132f2ccc | An upload of one rival's bytes, and a part that cannot succeed, may be refused or not | Weaker (6) | No |
| f7d3c9b3 | A mixed step must be marked, and no other. Snapshots, `keys` and the view are not held to that mark | Stricter | |
| f7d3c9b3 | A replay behind a cut may hide other bytes or not. A withdrawn variable need not be listed after an expiry. Most copies of mixed steps are left out | Weaker (6) | No |
| 74e1c240 | No order of events for a key that both sides of a cut saved. A correction may extend its day at every site | Weaker (6) | No |
| 88077128 | Two choices by `site` may be refused or not. A replayed field may outlast a restart behind a cut or not | Weaker (6) | No |
| 6f3fece5 | Some expired halves of irregular steps need not be listed. A replay may hide a rival of attempt 0 | Weaker (6) | No |
| 8a78251c | One more reinstatement by `site` may be refused or not | Weaker (6) | No |
| 109c3a32 | Events are only counted for any key that both sides of a cut changed | Weaker (6) | No |
| adb6e594, a174a654, e77fc516 | A key with rivals has its highest attempt. A silent site's withdrawn field is replaced only once the cut heals. `site` reinstates only its own version | As strict | |
| 1d45793e | A stored lake with NaN reference values | Stricter | |
| d29c19db | The upgrade has two sites, and checks events' dates. A stored lake of 288 random calls | Stricter | |
| d29c19db | Changes may get 503, and older releases stop | Weaker (2) | In part: the run is read after each refusal, and numbered new steps must go on |
| d29c19db | The upgrade restarted no run | Weaker | Yes, once it has ended |
| d29c19db | No stripe of records was left to rewrite, so no node was ever killed | Weaker | Yes, with `--format 2`. The suite runs only format 4 |
| 5b48b2e0 | A field whose copy is lost is not released. A lost field is taken for no other version | Stricter | |

## The tests of the open bugs

All were run on 819f6b1b: 82 cases passed, and 7 failed as expected.

| Bugs | State | As strict? |
| --- | --- | --- |
| 739, 763, 767, 769, 770, 777, 782, 813, 607, and 101's disk of version 0.1 | Pass unchanged | Yes |
| 111, 129, 817, 227, and 125's disk of a copy | Pass with more demands | Stricter |
| 203, 208, 760 (two), 812 | Pass with `restart` or a number for `supersede` | Yes |
| 220, 772, 822 | Pass with real copies, and `release` for a withdrawal at one site | Yes |
| 678, 699, 715 | The three known cases are histories that must agree, with no call left out | Yes |
| 823, 825 | Their seeds are spelt out as calls | Yes |
| 506 | Checks the selectors that are really sent | Stricter |
| 652, 693 | Such a part must be refused at once, or make a step of a higher attempt | Yes, by the new rule |
| 614, 801, and 315's moved period | Must be refused, with a way on | Yes, by the new rules |
| 716 | `supersede` must be refused | Yes |
| Two attempts that race | Runs in formats 4 and 5. In format 4 the higher may get 503 | Yes: one site holds the step |
| 732 | Passes once a machine's config is fetched, as `deploy` now does | Yes, with that step |
| 719, 820 | A move renames a node, and refuses to add any. No test reuses an old name | Yes for 719 |
| 412's plain socket | Passes | Weaker (8) |
| 824 | Passes, since the model changed | Weaker (5) |
| 818 | A silent gateway must be named as stopped. Nothing tests one that still runs | Weaker |
| 789, 826 | A job that passes `replace` is kept out only if it gives its number | Weaker, by the new rule |
| 226 | The answer must be marked, not refused | Weaker |
| 411 | One claim stays, and only for a run of one site do the others go | Weaker |
| 785, 223, 128, and 121's full site | Now demand the limit that they failed by | Weaker: not fixed |
| 315 (two), 669, 689, and the judge's three | Expected failures | Unchanged |

## Other tests that went or were loosened

| Tests | Verdict |
| --- | --- |
| `test_growing_files.py`, `test_restarts_without_a_number.py` and most of `test_jobs.py` | They demanded the guesses of `supersede`, and what a connection remembered. Both are abolished |
| Those of parts that add to a saved step | Abolished |
| Deploys that move a catalog, and three of new nodes in a rebuild | Abolished. `test_moving_a_catalog.py` follows the manual |
| Serving beside formats 2 and 3 | Abolished |
| Answers and subscribers wait while two running attempts may hold one step | Two pure tests lost this demand. It is restored in `test_racing_attempts.py`, on the real committing code. Since d13a4943, `test_merging.py` again demands that the contested step waits |
| A read during a move | It ignored the outcome of its `release`, even an error. Restored |
| Two histories of late subscribers | They ended in a withdrawal at one site, which is now refused, so no copy went. Restored with `release` |
| A copy meets a withdrawal, a cut and dead gateways | The withdrawal now comes before the cut (3). `test_copies.py` still tries every order of events |
| Expiry catches up after a reboot or an outage | It stays a minute behind, or waits for an operator (1) |
| Schedules, station tables and GRIB splitting | Weaker (9). They demand the refusal, and most also its cure |
| A global grid of the geometry tests | Its empty polar row was filled, and a grid with such rows is tested as regional. As strict, by the new rule for wave grids |
| Three bounds, one job's tokens, and the events' model | Weaker (8, 10, 11). For format 5 that model is stricter |

## What the reading found

- **A wrong answer.** A seed that was run to try the new bound broke the snapshot promise. An answer was read while a withdrawal spread, so only one site's mark had it. With that site silent, `as_of` later gave the withdrawn fields.
  It is seed 4 on 819f6b1b, for 50 s, with the faults `power-cut-site`, `clock-jump`, `snapshot-rollback` and `fill-site`. c6631f0c fixes it, with a test of its own, and the seed now passes.
- **A wrong guess.** The new model draws no expiry during a cut, which looked like a loss. The old one drew such waits, but left them all out.
