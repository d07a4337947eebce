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

Why writers fell behind even at 50,000 an hour in the longer runs is still not traced. The 20 s did not show it.

## What would shorten it

None of these has been built.

| Change | Would save | What it needs |
| --- | --- | --- |
| Basins leave the gateways' loops | Most of the delay under load | The relay of the read path's redesign |
| etcd's mark of a commit rides with the next append | One hand-off in four of a commit, and a third of the log's time for each entry | A reader that asks the store must then finish a pending entry first |
| A survey covers all later steps of its run, until the other site asks in turn | The round trip and the distant commit of a shared run | No clock, since an inquiry is an entry. But two sites that write one run at once must fall back to single steps |
| The survey runs beside the appends | One hand-off | The keys before the bytes are synced |
