# A crew of readers, and the queues that admission did not see

**A healthy site of starved nodes now refuses nothing at 70%, where it refused 11 to 20%, and an overload keeps 91 to 127% of the capacity, where it kept 22 to 39%.** With second copies, most faults meet their targets, but [not in every run](#the-storm-afterwards). Without copies, a lost machine at 40% still misses.

## The problem

At f6ed73c6c, `python -m benchmarks.storm` missed every target on a quiet machine of 32 cores, with second copies, at 70%. The simulator met them with the same rules. Each cell has the share refused, and the p99 of points and small basins in seconds.

| | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Healthy | 11.1%, 2.10, 2.41 | 19.5%, 2.80, 2.74 | 14.2%, 2.73, 2.54 |
| Dead | 18.5%, 2.08, 2.67 | 42.0%, 3.31, 3.65 | 34.7%, 2.60, 2.88 |
| Paused | 30.2%, 3.64, 3.76 | 56.1%, 5.20, 5.56 | 36.2%, 3.65, 4.91 |
| Slow | 34.3%, 4.35, 5.56 | 64.1%, 9.28, 14.21 | 42.7%, 4.68, 7.60 |
| From 2 s after an overload | 41.5%, 2.40, 2.75 | 36.5%, 1.66, 1.80 | 39.0%, 2.66, 2.60 |
| Goodput in it, of the capacity | 39% | 22% | 39% |
| A node's share of a core | 0.120 | 0.111 | 0.121 |

## Where the time went

The figures below are single runs on eight cores of a shared machine, whose host took 1 to 28% of the processor time. The site is healthy, and has 100 requests a second.

Unheld, the 14 nodes used 8.5 s of CPU for 6,080 calls, half of it in the cut: 0.4 ms for a point's call and 1.3 ms for a basin's. Held to 0.116 of a core they used 14.7 s, and answered 64% of the requests. **So a request cost 2.7 times as much once its nodes were behind.** Idle work was 0.006 of a core, and hedges were 1% of the calls, so neither was the cause. There were three.

1. **Threads waited for each other.** A node had up to 108 busy threads, and the site's context switches went from 19,000 to 200,000. Linux hands a process's quota to one processor at a time. So a thread that holds the GIL or a turn is stopped, while the others wake only to wait for it. A host that steals a vCPU does the same.
2. **Threads that waited for those passed for stuck on a disk.** Their calls were given up, and made again for each disk: 447 such calls beside 3,510.
3. **Disks passed for hard disks.** A read's time included the wait for the next period, so a disk seemed to take 4 to 5 ms. Its reads then took the hard disks' path, which has more handoffs.

## The options

Each ran for 8 s at 0.116 of a core. In the first six, no thread was ever given up.

| | Refused | Points' p99, s | Context switches | Mean node's cores, held and unheld |
| --- | --- | --- | --- | --- |
| Only the event loop's path, one turn for each size | 15.5% | 3.2 | 86,000 | 0.092, 0.075 |
| That, with four turns | 8.7% | 2.2 | 95,000 | 0.093, 0.076 |
| A thread for each call, one turn | 22.6% | 4.6 | 108,000 | 0.092, 0.067 |
| That, with four turns | 20.4% | 4.2 | 103,000 | 0.092, 0.065 |
| One turn, and a switch interval of 0.2 s | 18.1% | 3.7 | 78,000 | 0.088, 0.063 |
| That, with each node pinned to one processor, as a diagnosis | 0 | 0.53 | 46,000 | 0.075, 0.064 |
| The crew, while disks were still timed under starvation: two runs | 13.6%, 0 | 2.4, 0.46 | 121,000, 39,000 | 0.102, 0.089 and 0.071, 0.069 |
| **The crew, with that put right** (12 s, at 0.105 of a core) | 0 | 0.22 | 54,000 | 0.066, 0.057 |

Fewer turns did not help, which was our first guess. Any handoff between two threads is what costs.

## The design

- **One thread receives a call, cuts, replies and takes the next** (`scheduling/crew.py`, `transport/crew_server.py`). Idle threads wait in one `epoll` over all gateways' connections, so a second wakes only for a call that comes while the first is at work. Sockets never block, so a paused gateway holds no thread.
- **Calls share a connection again,** and wait in one fair queue, where a point costs a quarter of a basin's call. A cancelled call leaves it unread. No connection is made under load, where [tracks](reading-on-tracks.md) took 4.5% of a gateway's loop in TLS handshakes.
- **A starved process uses one thread, and does not time its disks.** It is starved while it runs, or waits for a disk, for less than half of its jobs' time. That is the process's time and not the thread's, since a thread that only waits for the GIL gains from having others beside it.
- **One watch** gives up a stuck thread, for calls from sockets and from the loop alike, and the simulator runs it too. Helpers' ranges for a rebuild are such jobs as well.

The event loop's path stays for hard disks and stand-ins, and hands its cuts to the same crew.

## A gateway's loop

On 63 machines at 1,000,000 requests an hour, points waited 1.3 s in gateways' loops and sockets, and nothing was refused. A request passed the counted queue within one turn of the loop, and each turn took in all that had arrived.
These are from the simulator, with two gateways at twice their capacity, and four or more placements each.

| Option | Goodput | Typical wait, s | |
| --- | --- | --- | --- |
| Infer the queue from the loop's lag: [the patch](a-crew-of-readers/admission-by-lag.patch) | 65 to 110% | 0.2 to 3 | It swings, at each of eight settings. The lag tells of a turn only once that is over |
| Count the requests in flight, as far as the lag explains them | about 100% | 3 to 4 | Most wait in sockets |
| The turnstile of listings, which rests after a long turn | 60% | 0.35 | |
| Begin one request in two turns | 105% | 0.35 | It would cap a gateway whose turns are long for other reasons |
| **Two** | 105% | 0.5 | The rest wait in the line that was already counted, so no rule is added |
| Four | 110% | 0.8 | |

Two of eight placements then lost half their goodput for a second. A gateway had seen a lull in its sibling's lag, and passed on all its requests. Gateways now tell each other the peak of their lag, and 26 placements pass. Passing on a share that halves with the lag was worse.

A gateway that is overloaded only by other sites' requests still does not count them, except at its machines.

## Basins

In an overload, points passed basins at the nodes, so no machine's queue filled. Small basins waited up to 3.6 s for a batch's turn, and none was refused. That queue now has the same rule, for large requests alone. In the simulator, the typical wait fell from 6.9 s to 0.9.

A basin's call may rightly take long, so it was hedged only after 0.6 to 0.8 s at a slow machine. It is now hedged once that machine is slow for other reads. With a paused machine, one run each gave small basins a p99 of 1.04 and 0.70 s.

## The storm afterwards

These ran for 12 s each at 49e28dec9, at 70% with second copies, on eight cores that a test suite was also using. No answer was wrong. Each cell has the share refused and the two p99s, and misses are bold. Empty cells ran out of time.

| | Seed 11 | Seed 12 | Seed 13 | Seed 14 |
| --- | --- | --- | --- | --- |
| A node's share of a core | 0.088 | 0.091 | 0.122 | 0.112 |
| Healthy | 0, 0.53, 1.59 | 0, 0.67, 2.57 | 0, 0.14, 0.34 | 0, 0.09, 0.26 |
| Dead | 0, 0.35, 0.70 | 0, 0.66, 1.62 | 0, 0.14, 0.34 | **0, 0.19, 0.46** |
| Paused | 0, 0.66, 1.00 | **0.4%, 1.68, 2.40** | 0, 0.17, 0.26 | 0, 0.17, 0.46 |
| Slow | 0, 0.28, 0.87 | 0, 0.55, 1.54 | 0, 0.13, 0.32 | 0, 0.17, 0.32 |
| Two slow | 0, 0.35, 0.71 | **8.8%, 3.57, 4.99** | **0, 0.40, 0.63** | **0, 0.93, 1.07** |
| From 2 s after an overload | 0, 0.19, 0.42 | **12.2%, 1.60, 2.33** | | |
| Goodput in it | 119% | 91% | | |

The probe follows the host's noise, so a control's mean node was 49 to 77% busy, and the slow controls of seeds 11 and 12 flatter their faults. Goodput can pass 100%, since the capacity is the busiest node's and copies even the load out.

Earlier commits of this work had single runs of the other scenarios.

| Scenario | Refused, and the p99s | Its control's |
| --- | --- | --- |
| A slow gateway | 0, 0.29, 0.47 | 0.18, 0.36 |
| A greedy analyst, twice | **0, 0.35, 1.13** and 0, 0.28, 0.58 | 0.18, 0.36 and 0.21, 0.44 |
| Three sites with TLS and ingest, at 30 requests a second, and one machine dead | 0, 0.33, 0.62 | 0 refused, but 1.63, 3.86, untraced |
| No copies at 40%: dead | **11.4%, 1.85, 2.76** | 0.14, 0.24 |
| No copies at 40%: paused | **7.5%, 1.42, 5.31** | |
| No copies at 40%: slow | **0.3%, 1.42, 2.38** | |

## What is left

- **A rebuilt call costs the nodes about 35 ms, or 25 plain ones,** and a site at 40% can afford 16. Nearly half of the nodes' time is then Python. A stand-in asks, waits and decodes for each of about six stripes by itself, through its event loop. Nearly half of its calls to helpers went to single disks, which happens once a disk seems to take 2 ms.
- Two slow machines may be a shard's two places.
- Not run: no copies at 70%, a slow disk, two dead machines, and a node's calls a second with the crew.
- The simulator's other storm scenes ask for so few fields that a crowd's points may be answered jointly, which can flatter its overloads.

