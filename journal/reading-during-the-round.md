# Reading while the round of siblings runs

## The problem

A read must see every step and every revocation that was acknowledged before it, so each site first [asks its gateways for news](fresh-reads.md). A point waited for the entry's round, then for the far site's, and only then called a node.
On [separate machines](where-the-time-goes.md) that was 25 ms of a typical point's 143 at 50,000 requests an hour, and 166 of 500 at 500,000. A round also makes one call for each sibling.

## Options

| Option | Verdict |
| --- | --- |
| Trust a round of the last few ms | A clock would decide, and a paused gateway would answer from the past |
| Answer from the old catalog if the round brings no entry | With ingest running, most rounds bring some |
| Answer from the old catalog if the new entries are about other runs | The answer's mark would be old, and later requests use it for other runs |
| Take the snapshot after the round as before, and keep an early read if its plan still holds | **Kept** |

The early read is only a guess at which bytes will be wanted. The mark, the history and the judgement all come from the snapshot. The plan holds by the same test that lets a [prepared selection](prepared-selections.md) be used again, and an address never changes its bytes.
A read that has gaps is made again, since the old catalog may have named copies that are gone. Statistics, downloads, snapshots by `as_of`, runs with copies and grids with a file wait for the round as before, since more than the plan decides what they read.

The entry checks the token by the catalog as it stands, and calls the sites at once. It judges nothing until its round has ended, and checks the token again before any answer or refusal. So a token that was just revoked can cause one round's worth of work, but learns nothing.

## What it gains

On separate machines, in one run each:

| A typical point, ms | 50,000 an hour: before | After | 500,000: before | After |
| --- | --- | --- | --- | --- |
| Waiting for rounds alone | 17 to 25 | 2 | 90 to 232 | 22 |
| Waiting for the nodes | 31 to 35 | 56 | 123 to 314 | 255 |
| The whole wait | 143 | 157 | 426 to 770 | 428 |

**The wait for rounds is gone, but the whole wait did not fall.** The nodes were slower in the later runs, in which a point read more and the hosts stole more, and the runs were not alternated. So this trial shows no gain from end to end.
In the simulator, with rounds and reads of 50 ms each and 60 ms between sites, a point takes 128 ms, where the three waits in turn would take 210.

On one machine a round is short. There the gateways switched between the two ways every five points, 579 times, at a load of about 90 on 32 cores. The wait fell by 0.4 ms of 17, give or take 0.4, and the gateways' CPU changed by 0.0 ms of 20.5, give or take 0.6.

## Many gateways

**A round's cost still grows with the site's gateways. The aim for eleven was 1.3 times a point's CPU with one, and it is 1.9.**
These are ms of the lake's CPU for a small point at one site with etcd, less idling. Each is the mean of 400 points, one at a time, on the busy machine.

| Gateways | 1 | 4 | 7 | 11 |
| --- | --- | --- | --- | --- |
| Asking each sibling, as now | 4.4 | 6.5 | 7.0 | 8.6 |
| Asking etcd instead | 4.0 | 10.6 | 9.6 | 11.3 |

We [built](reading-during-the-round/ask-the-store.patch) a rule that asks etcd beyond five siblings, since we had taken a sibling to cost 2 ms. It costs 0.4, so etcd would pay only from about 17 gateways on, and the rule was dropped. Readers who arrive together share a round, so a busy site pays less than this.

What stands in the way is that any gateway may acknowledge a change while it reaches only etcd and two of the log's five holders. A reader must hear from one of those, or else trust a clock.

| Design, not built | Calls a round | Why not |
| --- | --- | --- |
| Ask four of the five holders | 4, and one more for any news | By arithmetic it gains only beyond six gateways, and puts the log's nodes in every read's way |
| List two gateways. Any other waits until one of them has its change, or else for 4 s | 2, which would just meet the aim | Whenever a gateway was cut off from both, a clock would decide what readers see. Today that is so only while one is being added |
| The same, but it refuses the change | 2 | No clock decides. But two lost gateways would stop the site's ingest, and an unlisted gateway could show nothing, not even an event or a replay's receipt, that a listed one lacks. That needs a change to how entries are applied |

## The tests

Each of these changes fails a scene in `tests/simulation/arrival_scenes.py`: keeping the early plan unchecked, not awaiting the round at a site, answering before the token is checked again, refusing before that, keeping an early read that has gaps, standing by the old catalog's refusal of a token, and never reading early.
