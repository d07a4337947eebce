# Where a step waits

## The problem

On separate machines, a step of four small fields took 0.34 s to be acknowledged, where the limit is one round trip of 60 ms and two syncs. Writers of five steps a second fell up to a minute behind. Neither had been traced.

## The trace

Gateways logged the start and end of each call, proposal and write to etcd, during run 4 of [the main job's table](where-the-time-goes.md): 20 s at 50,000 requests an hour, with about 100 steps of eight fields at each site. A call within a site took 5 to 15 ms there, since the hosts stole cores.

| Median ms, at each of three sites | | | | Hand-offs in a row |
| --- | --- | --- | --- | --- |
| **A step, inside the gateway** | **97** | **100** | **122** | |
| Receiving it, and 24 appends on nodes | | 34 | 37 | 1 |
| The round of siblings before it is judged | 9 | 8 | 6 | 1 |
| Its commit | 59 | 48 | 63 | 4: the sequencer, etcd, the holders, and etcd again |
| The slowest, which was a run's first | 1,526 | 1,902 | 1,310 | About 40 |

The token's own round comes before all that, and is not in these figures.

1. **A step of a run that only its site has waits for no other site,** but once a minute. It makes seven hand-offs, and an entry of the log takes 35 to 40 ms. Entries go one at a time, so a commit also waits for the one under way.
2. **A step of a run that another site has too waits for one round trip, and for a whole commit there.** That site logs the inquiry before it answers. On one machine with a link of 60 ms, such a step took 161 ms and the other kind 61. The running simulation is of this kind, which explains its 0.3 s.
3. **A run's first step makes five round trips in a row:** `FindOwners`, `Reserve`, two surveys and its news. It also waits for at least four entries at its own site, and for ecCodes to name its variables. A writer that starts on a schedule is then seven steps behind, and gains less than half a step with each.
4. **Each hand-off passes through a gateway's event loop,** which also relays basins. At 500,000 an hour a round of siblings took 68 to 98 ms, so seven of them take longer than the 200 ms that such a writer has. That is how readers delay a step.

## Why writers fell behind at 50,000 an hour

**The benchmark's writer is serial.** It sends a step only once the last is acknowledged, as a simulation does, and is timed from when each was due. At five steps a second it has 0.2 s for each, and whatever it takes beyond that adds up.
So "22 s behind" was no stall. In [that run](time-after-one-call/1-new-50k.txt), 884 of 900 steps were sent in 80 s, so the slowest writer took 0.28 s a step. Making its fields takes 4 ms of that.

The gateway accounts for 0.10 to 0.12 s, and the token's round and the client's own hop for some more. The rest was probably a long link: the first three generators each write to one site, wherever they run, and the script did not say where to put them.
[One writer](where-a-step-waits/far_writer.py) of such steps, which have 160 kB, took 0.045 s beside its site on a busy machine, and 0.148 s from 60 ms away. We no longer know where those generators ran. The script now says where they belong.

With a link of 60 ms, the simulator counts these round trips between sites:

| A step of | Round trips | Seconds |
| --- | --- | --- |
| A run that only its site has | None, but one a minute | 0.01 |
| A run that another site has too | One | 0.07 to 0.09 |
| Such a run, for the first time here | Three | 0.20 |
| A new run | Five or six, and [now five](#two-hand-offs-fewer) | 0.41 |

So only a run's first step at a site misses the aim of one round trip. Its calls decide whose the keys are, and we left them alone.
The two first steps that took 25 s met [a bug](bugs/3401-a-slow-catalog-stalls-other-sites-steps.md). On hard disks, readers also delayed steps by [taking seven eighths of the disk](a-site-without-flash.md).

## Two hand-offs fewer

A commit asked its site's gateways for news a second time, to learn whether another site had begun the run. That site's inquiry is an entry of the log, which turns the commit down anyway. So a step now makes one round of siblings, and six hand-offs in all.
A new run's news no longer begins by asking what the other sites know of it, which leaves five round trips of six. Both are counted in a scene, and neither was timed on separate machines. By the table above, the round took 6 to 9 ms of 100, and up to 98 under load.

In later runs on separate machines, a step took a median of 0.10 s on an idle site, and 0.17 to 0.21 s under load. Outside an overload, every step of over 2 s was a gateway's first upload, which waits for ecCodes to start.
So **readers still delay a step**, by about 0.1 s, and a serial writer of five steps a second has no time to spare.

Once [a client left its gateway eight times](time-after-tracks.md#ingest), and two receipts said `replayed`. A client does so when a gateway has been quiet for 0.2 s and another answers, and its second try finds the step saved.
That run's logs are gone, but the same receipt came in tests whose gateway stalled for 0.25 s. The benchmark no longer counts it as wrong.

## What would shorten it further

None of these has been built.

| Change | Would save | What it needs |
| --- | --- | --- |
| A first step asks for owners, reserves its keys and surveys in one call | Three of its five round trips, once a run | A site that refuses the upload must still not count as having the run |
| etcd's mark of a commit rides with the next append | One hand-off in four of a commit, and a third of the log's time for each entry | A reader that asks the store must then finish a pending entry first |
| A survey covers all later steps of its run, until the other site asks in turn | The round trip and the distant commit of a shared run | No clock, since an inquiry is an entry. But two sites that write one run at once must fall back to single steps |
| The survey runs beside the appends | One hand-off | The keys before the bytes are synced |
