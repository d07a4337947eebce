# A subscriber to thousands of runs

**Problem.** A selector may fit 50,000 runs. With 2,000, a subscriber got 14 events a second, and with 6,000 it got 2. Two costs multiplied.
Each call described every run, at 0.2 ms each. And each event carried a position with a number for every run, so a reply had room for ten events.

**The roofline** is the subscriber to 20 runs: 0.04 ms of a gateway's CPU for each event, plus 0.2 ms for each run that has one.

## The options

| Option | Why not, or why |
| --- | --- |
| A position is one index in each site's catalog | Only this makes it short. But a run that is published later has changes below that index, and would be skipped. A copy could no longer be known as heard once its source site has left. Not built |
| Gateways keep each subscriber's position | A position must mean the same at every gateway, after any restart. Not built |
| Larger replies | Catching up gets cheap, but each live event still pays for all runs. The row "links alone" below shows that |
| **Sites send only runs with unheard changes, and positions are written in links** | Chosen |

**Narrowing.** A site that has more than 32 followed sources sends a sixteenth of them at most, or 32, from those with unheard changes that began first.
A run is merged from all its logs, heard or not. So the subscriber's gateway asks all sites again for the runs that any of them chose. It needed that second round anyway, to settle the order.

**Links.** After an event with the whole position, the next ones only append what has moved. Once the links would add half to its length, it is written whole again.
So writing it costs the same for each event however many runs there are. The Python client joins the links when asked for a position, and `ack()` sends only the new ones.

## What each gains

`python benchmarks/many_runs.py 2000`, in ms of the gateway's CPU for each event, with one site. Each range has three runs, taken in turns on a very busy machine.
Two of the three reused one lake, and stopped each phase after 10 s. Only those two could time the old code's last column.

| | Catching up | With `ack()` after each | One at a time, with its upload |
| --- | --- | --- | --- |
| Before | 38 to 53 | 45 to 52 | 392 to 410 |
| Narrowing alone | 2.8 to 3.1 | 11 to 13 | 45 to 47 |
| Links alone | 0.56 to 0.70 | 6.7 to 12 | 306 to 336 |
| Both | 0.28 to 0.53 | 5.7 to 11 | 33 to 80 |
| Both, with 20 runs (two runs) | 0.04 to 0.05 | 3.5 to 5.1 | 13 to 20 |
| Both, with 6,000 runs (one run) | 0.52 | 7.7 | 103 |
| Three sites, before (one run) | 157 | 104 | 537 |
| Three sites, both (one run) | 0.67 | 6.6 | 74 |

## Keeping heads and positions between calls

A call still paid 5 to 7 µs for each run, to read the position, match the selector, compare each run's last change, and compress the position again.
A site now keeps each selector's heads, and looks again only at the runs that have changed. Forgetting a run empties that cache.
A gateway keeps the long positions that it last read or gave, and adds a link to the text that it was given. Both are only caches, so a position means the same everywhere.

These are ms of the gateway's CPU, from three runs of each, in turns on a busy machine. The two caches were not timed apart.

| | A call without news | One event, with its upload | Catching up | With `ack()` after each |
| --- | --- | --- | --- | --- |
| 2,000 runs, before | 13.7, 14.6, 11.3 | 44, 45, 34 | 0.63, 0.60, 0.48 | 7.4, 7.6, 6.5 |
| 2,000 runs, after | 5.5, 4.4, 4.1 | 28, 27, 21 | 0.62, 0.57, 0.49 | 8.1, 7.9, 6.6 |
| 40 runs, after (one run) | 1.9 | 14 | 0.05 | 4.1 |

So the last column got 1 to 10% worse. In 100 histories of the reference model, the kept heads were compared 10,393 times with fresh ones, and never differed.

## What is left

- **A call still pays 1 to 2 µs for each run**, where it paid 200. The position is sent, copied and compared whole, and a call that waits for news lists every run once more. Only a short position, as in the first option, would end that.
- A plain HTTP client gets the whole position with each event, which is 3 to 5 bytes for each run.
- Sites of format 4 send every run, and positions have no links until they are upgraded.
- Nothing was timed beyond 6,000 runs.

## Checks

`tests/gateway/test_many_runs.py` counts the sources that are sent, and compares each run's events with those of a subscriber for which nothing is left out.
With every look narrowed, 60 histories of the reference model agreed.
