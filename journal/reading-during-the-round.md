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

## The tests

Each of these changes fails a scene in `tests/simulation/arrival_scenes.py`: keeping the early plan unchecked, not awaiting the round at a site, answering before the token is checked again, refusing before that, and never reading early.
