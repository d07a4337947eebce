# Tests that failed by chance

Two full runs in a row each failed one test of 3,100, and not the same one. Running the suite again says little about faults that
rare, so we read the tests for them, and then made them common.

## Making them common

| Provocation | What it found |
| --- | --- |
| Three workers on two cores | 3 of 1,555 failed: a race with sealing, a test that depended on another file's data, and one case of plain starvation |
| The test pauses for 1.5 to 7 s after a third of its steps | 5 of 136 failed, all because sealing or repair got in first. It is the best value: it needs no CPU, and its log names the pause |
| The test pauses for 7 s after every kill and stop | Nothing more, in 79 tests |
| A server is stopped for up to 1.2 s every second or two | Two bugs of the web page, and a comparison that included the snapshot |
| A test of asyncio code is stalled for 1 to 300 ms every few ms of CPU | Nothing, in 60 runs each of 26 tests |

Stopping servers first gave dozens of refused connections that looked like a bug in starting. They were the provocation's own:
`LocalCluster` passes over a paused process when it waits for a start.

## The kinds, and their cures

| Kind | Cure | Rejected |
| --- | --- | --- |
| A step had to outlive part of a test, and expire 2 to 15 s after its ingest | It is kept for 20 minutes, and the test moves the clock of every server (`tests/skipping.py`) | Longer lifetimes, which make each run slower and are still a race |
| A test counts or damages copies, and 5 s of quiet seals them | That test turns sealing off | Turning it off by default, which would take sealing out of tests that hold either way |
| A restart took longer than `repair_after`, so the stripe was sealed again without that node | That test never gives a node up | Slower timers everywhere, which changes every fault test |
| Files shared a cluster if they fell to the same worker | One cluster for each file | |
| Hypothesis draws on the literals of loaded modules even when derandomized, so examples depended on the tests before | It gets none of ours (`tests/properties.py`), and the hash seed is fixed | Freezing them at collection: a failure would not repeat when its file is run alone |
| Ports lay in the ephemeral range of machines where that begins low | The range is read. If it leaves too few, we take the parity that Linux does not give to outgoing connections | A loopback address for each cluster, which macOS lacks |
| Any new release of 156 packages could fail a run | `scripts/versions.txt`. `scripts/check-installs` still tries the newest and the lowest | |

## The page

Ticking a simulation asks the lake for its details. Until they came, the page had two wrong ideas: it did not count the new tick, so
unticking the old one dropped the new; and it left a replaced tick on show, so clicking that chose it again. A person on a slow link
would have met both. Two waits in its tests also waited for nothing: one for a title that two simulations share, and one on a promise.

## The promise check on two cores

Its crashes failed 2 runs of 3, with "too few calls are served": once on 1 of 3 event streams, and once also on no listing at all.
The first fault came 5 s after the workload's process began, before a starved machine had saved a step at each site. Readers wait for
those steps, and so ran for the last few seconds of 40.

| Change | Why |
| --- | --- |
| The run's seconds, and its faults, count from when readers begin | About 160 calls became 450 to 600, and 4 runs of 4 passed. The simulator is left as it was |
| A bare call that the run's end catches is tried for the usual 20 s | It gave up at once, and counted as not served |
| A subscriber's refusal during an outage of its stream's site, or of the link to it, counts as right | It already did for a read. The loss of one process still excuses nothing |
| Each gateway first gets a field that it must refuse | Its first upload starts ecCodes, which takes 1 CPU second when idle and 10 to 30 s of waiting under this load. Early faults had excused that. Without them the first write timed out, in several runs on two-core VMs |

That field crashed most gateways some seconds later, which no test had noticed. The refusal's traceback kept a `PickleBuffer` of a memoryview
in a cycle, and Python 3.11 segfaults on collecting one. The decoder now gets bytes.

One run with pauses also had a drain that never ended: see [upkeep that stalls](stalls.md).

A least number of calls for the rule was rejected, since it would pass a route that is seldom called and never works.

## Planted bugs, in one run again

In the simulator a planted bug first had to show in one of six seeds. That was weaker than the one real run before it, and still
left about one commit in 30 to fail, since two bugs showed in only half the seeds. The root was a workload that met them by luck.
Now a few clients follow a script (`workload/scripted.py`), the outsider begins with every question, and each pair of rivals is read
once it is written. One run must name the promise and the rule. It has about 400 calls, or 900 with a cut link, where the real one had 1,200.

| Wrong guess | What happened |
| --- | --- |
| Any kept step shows an early expiry | The bug needs a brief step in the same stream. The script's last step is one |
| Reading at one gateway after the other shows a stale catalog | In one seed of six the second had caught up each time. They are now asked at once, and the steps are spread out |
| A short deadline makes any cut long enough | Two seeds of eight had a single finding. That bug's run holds its cut for 14 s |

The test of a slow node had got six nodes. With four, a hiccup of 0.25 s can mark a second node as slow, and then too few are left
to avoid the first. It has four again, and its servers count 3 s as slow.

## What is left

- The short promise check runs in real time. On two cores a front end still gets as few as two calls, of which half must be served.
- The manual's rolling restart failed once, when it shared two cores with that check: etcd gave no answer for 5 s.
- A subscriber's refusal during an outage on its way counts as right, as a read's does.
- Most cluster tests count a process that stalls for 2 s as down.
- A gateway that restarts on two busy cores still holds its first uploads for 20 to 30 s. We took that for a hang at first.

## A cut that came before the repairs had their disks

`test_repair_goes_on_after_the_janitor_was_cut_off_from_nodes_and_catalog` failed once at a load of 180. It cut the janitor off at the first copy, and waited for all twelve repairs to end.
Nine repairs start at once and the others 10 ms apart. Those three had not yet logged their new disk, and a proposal rightly waits 20 s, which is also the test's limit.
That is read from the log, in which only nine volumes came to their copy. With slower starts the old test took up to 38 s for 13, but did not fail in three runs.
The cut now waits until all twelve have come to their copy, which is the state that the test is about.

## A digest with a process id in it

Seed 2 had another digest in every run, and we blamed a cached clock in sealing. The two runs' records and logs were equal.
The recorder keeps 1,000 characters of an error, and one error now ended in the middle of the run's folder, which was therefore not taken out. Comparing the records first would have saved a bisection.

## A child that inherited earthkit's geometry

Two tests of `test_rereading.py` failed in one of four full runs, since the test's own process named a grid otherwise than the lake did. That name is the one that ecCodes gives with `ECCODES_ECKIT_GEO=1`, which importing earthkit-data sets.
The suite removed it before each test, but a child that started within such a test kept it for good. Each child now removes it itself.

## Holes that were counted as room

`test_identical_reruns_in_parts_are_not_kept_aside` failed once. While it ran, the node put aside four volumes of the test before it, whose refused parts had been freed already.
Their files had no blocks, but the test added up the lengths of files that are kept aside. It now counts their blocks, as it does for volumes.
We did not trace why those empty files were kept and not deleted. Nobody independent has read this change.

## A search of the newest tests

After [one new test failed by chance](bugs/2800-a-test-waited-for-a-lucky-placement.md), we read the newest tests that use processes, threads, a browser or the clock, and provoked them. The machine's load was 45 to 130 on 32 cores throughout.

| Provocation | What it found |
| --- | --- |
| The test pauses for 1.5 to 7 s after a third of its calls | Nothing, in about 470 cases |
| One of its servers is stopped for up to 1.2 s, about every second | Nothing, in about 350 cases |
| A list of the loops that end when something happens to hold | No other set-up that waits for a placement |
| A list of the tests that use the lake's unseeded dice in their own process, in five folders | Two. Each passed 500 times |
| A test that reads the lake's real clock in its own process is stalled for 10 to 300 ms every few ms of CPU | One of 126 cases, in one of two runs |
| A test of asyncio code is stalled for 0.3 to 0.6 s, up to three times | Nothing more, in four runs of 167 cases |

Two older tests ran the lake's timers on the real clock. `test_a_crowd_waits_its_turn_and_only_the_greedy_are_refused` failed in a full run: its 2,100 requests queued for so long that the gate rightly took the burst for an overload. A clock that ran eight times as fast repeated that, and one that ran 30 times as fast did not.
`test_a_late_node_is_left_only_if_it_finishes_nothing_and_can_be_spared` is the one that the stalls found: they made a busy node look idle. Both now have a clock of their own, and the same assertions. So the first no longer shows that such a burst is served quickly.

Reading found six tests that took something for granted. None was seen to fail. The first three now wait for their condition. The others got such waits too, and lost them again: a wait lengthens the time that the lake is given, which weakens a fault test.

| Taken for granted | Tests |
| --- | --- |
| A site that has just started has recorded that it heard all the others | Three in `tests/security/test_restored_sites.py` |
| Nodes listen 5 s after their start, so that a rescue finds one | `test_cursor_after_a_rescue.py` |
| A healed link is dialled again within 4 or 8 s | Two in `test_events_across_sites.py` |

Some tests must assert on time or memory. In three runs each, the nearest to their limits were 279 of 400 MiB for two long windows, which hardly varies, and 1.6 to 3.3 of 8 s for the points beside an ensemble's subscribers, which does.

## A hunt by kinds

Almost every full run of 8,500 tests failed one, and seldom the same. We read the newest tests, and ran those with real processes under provocations, at a load of 60 to 140 on 18 cores.

| Provocation | Cases | What it found |
| --- | --- | --- |
| Each server keeps its GIL for up to 0.45 s every few seconds, 8% of its calls to threads are up to 0.4 s late, and the scrub runs every 0.4 s | 2,517, and some again on later source | The secret, the racing writers, and the last two rows below |
| The test pauses for up to 5.5 s after some calls, and its client leaves a third of its slower calls for another gateway | About 1,600 | [Bug 4100](bugs/4100-a-first-heartbeat-waits-for-itself.md), the planted bug below, and three new faults of the source that failed every time |

| Test | Why it failed | Cure |
| --- | --- | --- |
| `test_in_repair` | Repair puts a shard in place, and then fits its apron. A delay of 0.5 s there gave the same bytes as the failure | The shard must be right at first sight, and the whole file once it is long enough |
| `test_zones.py` | The scrub can mend an apron before the read that is to miss it. A stall of 0.1 s also sends a read round a sound node | Its lake has no second scrub, and goes round nobody (`tests/hooked.py`). The scrub's test has another lake |
| `test_every_route.py` | Outsiders get 38 kB of encrypted Zarr tickets, which by their length spell the secret `msl` in one run of eight | Base64 is left out of the search (`plain_text`) |
| `test_racing_writers_commit_each_step_once` | A client leaves a gateway that stalls for 0.25 s. If its first try was saved, the second says `replayed` | Those clients stay. This may also explain the two such receipts [on 63 machines](time-after-tracks.md) |
| `test_exact` of the planted bugs | Only JPEG fields show its bug, and writers draw them for one variable in 30. A slow run had none | Its writers mostly draw them |
| `test_large_layers.py` | It counted all that its nodes had decoded. In one full run sealing had made two stripes, and merged them by decoding | It counts from its own start |
| `test_a_series_keeps_its_nodes_through_restarts_side_streams_and_a_loss`, and a slow reader's drain | A write that lags by 0.25 s opens a further volume, on other nodes | Their gateways wait for such writes. Other tests with over three nodes may share the risk |
| `test_the_client_takes_the_advice_and_its_steps_stay_one_stream` | Its client left a stalled gateway, and so sent once more than it counted | That client stays too |

Reading found these, none of which was seen to fail.

| Test | Risk | Cure |
| --- | --- | --- |
| Those that compare the nodes' counters | Counters come with heartbeats | `total` waits for two fresh ones |
| MinIO's and the sign-in provider's | Their ports were probed, and bound later | Ports are reserved as the lake's are |
| `test_the_next_user_finds_nothing_of_the_last` | It sought `1977` in an address with a port | The port is left out |
| `test_waiting_stripes.py` | It slept 3 s for a job to begin | The gateway says when the job waits |
| `test_long_histories.py` | One case took up to 375 s of its 600 s | Four tests each add a part of the same history |

Two tests of the simulator still take about 240 s, and up to 375 s on a busy machine. Each is as long as one simulation, whose profile is flat: no function has 4%.
The one of `snapshots_are_believed` spends 360 of its 400 simulated seconds waiting for a recovery that its bug prevents. Only a shorter wait would make it cheaper.
