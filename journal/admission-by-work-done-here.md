# Admission by the work that is done here

These rules have been replaced: see [One rule of admission](one-admission-rule.md).

## The problem

A request held its turn until every site had answered, and a gateway took turns away while most lasted over 0.5 s ([the earlier rule](overload.md)).
So [a slow link passed for an overload](bugs/1080-a-slow-link-passed-for-an-overload.md). In a real overload, points that were taken waited for up to 8 s, and [a second request could starve](bugs/1081-a-second-request-starved.md).

The floor is as before: a refusal need cost only the reading of its headers, and a link should cost a point one round trip.

## The rules

1. A turn ends when the gateway's own site has answered. Up to 256 requests then wait for other sites without one.
2. A site gives turns to the reads that other gateways send it. These guests mostly go first, and are refused last.
3. There are fewer turns only if a crowd makes them slower: over 0.2 s, and over 1.5 times the median of those that ran beside few. Slow disks alone change nothing.
4. Once a site has refused a call, a gateway limits its calls there by rule 3. It refuses the other requests that need that site before it asks anyone.
5. When a burst proves to be an overload, those that have waited longest are sent away.

They are in `flow/gate.py` and `flow/overload.py`.

## Options, in the order tried

`benchmarks/overload.py` offered the mix to three sites of one gateway and three nodes, with four years at nside 32. The lake ran on two cores, where it answers about 100 a second.
The machine's load average was 60 to 130 on 32 cores, and each figure is one run, so only large differences count.

| At 400 or 500 a second | Answered a second | Points' p99 |
| --- | --- | --- |
| The earlier rule | 177, 164, 142 | 3.0, 7.0, 7.0 s |
| Rules 1, 2, 3 and 5 | 59 | 2.5 s |
| And a window for each site, cut to 0.7 at each refusal | 111 | 1.8 s |
| And guests five times as far ahead | 112, 82 | 2.0, 2.1 s |
| And a longer line for guests, with 0.2 s in rule 3 for 0.1 | 117 | 2.7 s |
| **Rule 4 in place of that window** | 111 | 3.3 s |

Without rule 4, idle sites let in far more than the busiest could do, and each of its refusals wasted their work. The last step gained nothing that we could measure here. It was kept because it leaves one rule for both limits.

With three cores, one for each gateway, the finished rules and the earlier one took turns:

| 750 a second | Answered a second | Points' p50, p90, p99 and longest, in seconds | All answers' p99 after 10 s |
| --- | --- | --- | --- |
| Earlier | 317, 313 | 0.55, 1.20, 2.7, 6.7 and 0.54, 1.12, 3.2, 7.8 | 2.5, 1.8 s |
| Now | 246, 298 | 0.59, 0.92, 1.4, 1.8 and 0.49, 0.86, 1.3, 1.7 | 1.0, 0.9 s |

At 150 a second neither refused anything. We did not search for the rate with the best goodput.

## What it costs, and what is missed

An overloaded lake answers 5 to 22% fewer than it did, and up to a third fewer if its gateways share cores. The likely cause is that rule 4 must parse a request to know which sites it needs.
The aim that no point which is taken waits over 1 s is missed: about one in ten comes close, and the longest take 1.8 s.

## Wrong guesses

- **A turn that lapses after 0.5 s** let a model lake collect 114 requests at once, every 15 s. A turn now lapses only after ten times the recent median too.
- **Sending away all who exceed the line** also hit a steady overload, whenever the line's limit shrank by one. It now takes twice the limit.
- **A model with every tenth request an area** answered no area, because the door opened for every fifth request. We first blamed the model, and drew them at random. But regular clients exist, so the last place in the line now goes by lot. That came after the runs above.
