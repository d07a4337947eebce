# One sequencer for a site's changes

## The problem

200 writers saved 475 steps a second through two gateways, and 154 through 13. `benchmarks/commits.py` repeats that. With 13, an entry held a quarter as many steps, and etcd spent eight times as much on each.

Every gateway appended its own entry by compare-and-swap. Twelve of 13 lost each race. Each loser then read the store, found the winner's entry unfinished, and synced and committed it again. Some gateways lost for 20 s running, and refused their writers.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Back off after a lost race | It wastes less, but an entry still holds one gateway's steps |
| An elected leader that alone appends | A paused leader would stop commits until its lease ends |
| Forward, and let any foreign entry void what is in flight | It needs no labels. But one gateway that appends by itself would send all the others back to racing |
| **Forward numbered batches, and label entries with them** | Chosen |

A gateway sends its batch to the last gateway by name that serves. If no answer comes within 0.15 s and four usual waits, it also appends the batch itself.
Whoever appends has applied every entry since the batch was made, and has seen neither it nor a later one of its origin. The store's compare-and-swap makes that check hold. So a batch takes effect once, with no clock and no election.
The origin still applies the entry before it acknowledges, so reads are as fresh as before. The label extends an entry's random bytes, which the last release ignores. Forwarding begins with format 5.

The first version dealt out the outcomes wrongly, and [lost data](bugs/1010-first-change-gets-another-outcome.md).

## Measured

`taskset -c 20-22 python benchmarks/commits.py 2 13`, with etcd and six nodes, for 10 to 15 s. The machine's load was 17 to 115 on 32 cores, so trust the CPU times and not the rates.
Each row is one run, and they were not alternated. Other changes landed between them.

| Code | Gateways | Steps a second | p99, s | Steps an entry | Gateways' CPU ms a step | Nodes' | etcd's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 238e1e2e | 2 | 282 | 1.3 | 33 | 4.1 | 3.5 | 1.0 |
| | 13 | 67 | 10.3 | 7.7 | 25.3 | 6.2 | 8.5 |
| Five holders, still racing | 13 | 68 | 10.4 | 7.4 | 26.0 | 6.4 | 7.3 |
| The sequencer | 2 | 340 | 1.1 | 41 | 3.9 | 2.7 | 0.55 |
| | 13 | 124 | 3.1 | 34 | 17.9 | 3.4 | 1.8 |
| And a cheaper commit | 2 | 330 | 0.9 | 43 | 4.0 | 2.8 | 0.53 |
| | 13 | 157 | 2.3 | 36 | 13.1 | 2.7 | 1.4 |

## What is left

**On shared cores, 13 gateways still save half as many steps as two.** Our first guess, that the race was all of it, was wrong. With the race gone, a gateway spent 54% of its time applying commits, and 6% summarizing its own site.
Every gateway holds the whole catalog, so 13 apply each commit 13 times. With cores of their own they should do that side by side, which was not measured.

Replaying 1,933 one-field commits took 308 to 330 µs each, and takes 250 to 265 with fewer array calls, to the same packed state. The profile is now flat.
That bounds a site at under 4,000 steps a second, where the full site needs 40 at most. Only gateways that apply lazily, or share one catalog, would remove the factor.

Each upload also asks every sibling for news before it checks the token. That was left alone.
