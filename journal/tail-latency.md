# Keeping the slowest 1% fast

All figures are from `benchmarks/under_load.py` on a 32-vCPU AMD EPYC VM that ran nothing else, though
its host had other tenants. [Performance](earlier-figures.md#under-load) has the set-up and
today's figures.

## The problem

With the series copy, first trials of 12 s held the table at 500,000 requests an hour. Three things
were wrong: a greedy analyst tripled the median point, overload made admitted points wait 20 s, and
at 50,000 an hour the points' p99 was 0.42 s against 0.25.

## Batches in flight make every turn of the loop longer

A point needs about a dozen turns of a gateway's event loop, and a turn handles every batch that has
arrived. Admission counted a request only while it opened, so basins piled up behind it, with up to
72 batches read ahead whatever the load.

Now the limits on reading ahead shrink in proportion once the loop runs over 2 ms late. Over 25 ms, a
gateway that is relaying eight large answers takes more only for analysts who have none, up to eight
analysts. A single point's cell is also found on the loop and not on a thread. Commits 243c70b and
c65149d alternated, in trials of 10 s:

| Seconds | Before | After |
| --- | --- | --- |
| Greedy analyst: points' p50 | 0.40, 0.38, 0.36 | 0.22, 0.26, 0.22 |
| Points' p99 | 33 of 1,282 refused, 0.85, 0.86 | 0.36, **1.09**, 0.61 |
| 3,000,000 an hour: points answered | 2,649, 2,778 | 2,586, 2,726 |
| Their p99 | 19.4, 20.9 | 6.9, 3.5 |
| p99 of a refusal | 5.7, 20.1 | 5.2, 2.9 |
| Basins missed | 43%, 41% | 58%, 63% |
| Largest gateway, MB | 440, 473 | 414, 347 |

Basins pay for it under overload. Finding the point on the loop saved nothing that could be measured:
a request cost gateways 24 ms before and 25 after, in one run each.

## The first second after a start

In a trial of 40 s at 50,000 an hour, every point over 0.21 s fell in the first 1.3 s. That is when
each gateway's first upload waits for ecCodes to start, and uploads shared four threads with the
search for a request's cells. Uploads now have threads of their own. The p99 was 0.24 s before and
0.15 s after. That is one run each, of different lengths, and the second also had Python's bytecode
cached, so the cause is likely and not proved.

## What was not the problem

- Relaying batches strictly in order. A full basin takes 0.6 s over the lossy links, so it was left.
- A slow or dead node. Hedging hid both from readers in the first trial.
- Two gateways a site, at 500,000 an hour. Four gave the same p99 (0.51 against 0.47 s) for more CPU
  (31 against 25 ms a request).

## A link that stays full

The first trial of a narrow link left it half idle, and passed. At 93% full, small basins had a p99 of 3.6 to 7.6 s
in six trials, against 4 allowed. The guess was that their batches queued behind full basins' on the same
connections, so an answer's first four batches got eight connections of their own (commit 1a43ac0).

| Alternating, 25 s each | Small basins' p50 | p99 | Full basins' p99 |
| --- | --- | --- | --- |
| Shared connections | 1.14, 1.94, 1.62 | 5.2, 9.3, 5.3 | 11.6, 14.8, 11.8 |
| Their own | 1.21, 1.17, 1.32 | 4.5, 6.7, 7.9 | 14.6, 15.8, 20.5 |

The tail did not move and full basins paid, so it was taken back. Other analysts alone fill an estimated two thirds
of that link, and a site's fair queue shares its nodes, not the link.

What worked is to hold long answers back. A full link is shared by the batches on it, so a small basin with four in
flight gets a small part beside nine full basins with ten each. Now the entry gateway times short answers' batches from
each site, and past 0.45 s narrows the long answers' windows, down to one batch (`gateway/reading/window.py`). It goes by
that harm and not by the link's delay, so a long answer that is alone on a slow path keeps its width.

| Alternating, 25 s each, nside 32, a busy machine | Small basins' p99 | Full basins' p99 |
| --- | --- | --- |
| Before | 7.69, 6.81 | 13.8, 16.1 |
| Long answers give way | 2.88, 2.66 | 18.1, 17.7 |

Full basins pay. In one of the two trials after the change, 2 of 3,050 requests were refused as too busy.

Those short trials suggested that full basins stay inside their 20 s. Over a whole minute they do not always. Here the
first release (304b76e) alternated with f076273 at nside 64, with data in tmpfs, the link 93 to 94% full and no refusals:

| p99, seconds | Points | Small basins | Full basins | Sent late | Largest gateway, MB |
| --- | --- | --- | --- | --- | --- |
| Before | 0.49, 0.50, 0.50 | **7.7**, **9.3**, **12.3** | **20.5**, 18.5, 19.4 | 0.14, 0.01, 0.55 | 366, 384, 392 |
| Long answers give way | 0.43, 0.46, 0.42 | 2.6, 2.5, 2.2 | **24.0**, 19.9, 17.7 | 6.6, 2.8, 0.01 | 201, 196, 196 |

The median full basin went from 4.9 to 7.7 s up to 7.2 to 10.9 s. A generator's process holds at most four of them at
once, for its memory's sake, and the next then waits its turn. That is the likely cause of the lateness. It counts in
the wait, but sending them on time would also have crowded the link, so the miss stands.

## Trials that the manual once gave

| Commit b44a3a0 and just before, p99 in seconds | Point | 125 cells | 1,000 cells | Largest gateway, MB |
| --- | --- | --- | --- | --- |
| 50,000 an hour | 0.15 | 0.26 | 0.65 | 174 |
| 500,000 an hour | 0.21 | 0.35 | 0.90 | 313 |
| With 24 readers that take 10 s over each full basin (20 s) | 0.69 | 0.97 | 2.54 | 371 |
| 1,200,000 an hour on four gateways a site (25 s) | 0.37 | 0.50 | 1.66 | 311 |

Short trials of slightly earlier commits, at times on a busier host, were worse. Points had a p99 of 0.24 and
0.42 s at 50,000 an hour, 0.47 to 0.57 s at 500,000, and 1.03 s at 1,200,000.

## Left

- On a full link, small basins have 1.4 s to spare and full ones none. A threshold above 0.45 s might suit both, and
  was not tried.
- Of a request's 60 ms of CPU at 500,000 an hour, 19 are the catalog's. A gateway's 22 have no one
  large part: in a sampled profile, socket writes took 19% and planning 9%.
