# Noticeboards at etcd's supervisors

## The problem

A read [asked every sibling](fresh-reads.md) for news. So eleven gateways cost a point [2.1 to 2.6 times](a-lean-gateway.md#beside-the-release) what one did, and a site could not use its machines' other cores by running more.
On [63 machines](time-after-tracks.md) a typical point waited 7 to 28 ms for the busiest sibling's event loop at 500,000 requests an hour, and 137 ms at 1,000,000. One dead gateway sent every read to etcd.

## The options

Without a clock, whoever a reader asks must include someone whom every writer has reached. A writer needs one gateway, two members of the catalog and two of the log's five holders.

| Whom a read asks | Calls | Verdict |
| --- | --- | --- |
| Every sibling | All but one | Replaced |
| etcd, by its read index | 1 | [Measured before](fresh-reads.md#etcds-own-reads-are-no-way-out): 6 to 7 ms of etcd's CPU and 1.3 of the gateway's. Debian's builds may also answer it stale |
| Four of the five holders | 4 | Not built. A holder has an entry before it is committed, so under steady ingest most reads would also wait for a writer |
| Three [sentinels](sentinels.md) | 3 | Withdrawn before, since losing them stopped writes |
| Two supervisors, told *before* the commit | 2 | Not built. It adds no wait to a change, but reads would wait for writers, as with the holders |
| **Two supervisors, told between the commit and applying the entry** | 2 | **Kept.** A change waits one more call within the site, and a read waits for nobody but two idle processes |

## The rule

1. No gateway applies an entry before most boards have its index. That holds whether it has committed the entry itself, read it in the store or in a checkpoint, or had it from one board alone.
2. A round asks most boards. So it hears of everything that any gateway had applied before it began, and a later read never shows less than an earlier one.
3. A board has only memory. It begins a new **turn** when its member restarts, or a post is of another generation of the store.
4. Only committed entries are posted, so the store has all that a board has forgotten. A gateway counts a board once it has read the store after first seeing its turn.

So the boards need no recovery, no list of gateways and no agreement among themselves. The rule that an added gateway holds back its acknowledgements is gone, and with it the promise's one condition on clocks.
A gateway still reads the store each second, and stops answering 3 s after it last could. That is what ends an old store's reads after a move.

## Measured

`python -m benchmarks.many_gateways --rounds 2 --points 200` ran once, on six cores of a busy VM. A small point cost the lake 4.68 and 5.20 ms with one gateway, and 5.55 and 5.28 with eleven. **That is 1.10 times, where the aim is 1.3.** Part of it is that one gateway now has a round too.
While each member in turn was paused or killed, the slowest read took 21 to 50 ms, and 24 to 38 with none away. One of twelve such trials had a read of 1.04 s. It seems to have met the new turn of a member that was still joining. Such turns are now learnt early too, but the trial was not repeated.
The promises held in one run of 15 faults with etcd, and in two seeds of the simulator.

## What it costs

- A change needs two supervisors as well as two of etcd's processes. A supervisor that dies takes its etcd with it, so this differs only if two of them are frozen, or their ports blocked, while their children run.
- With two gateways, a round is two calls where it was one.
- Reads stop as soon as two members are lost. They used to go on for up to 3 s.
- A site with etcd and a single gateway asked nobody, and now asks two boards.
- The sequencer's reply no longer carries the entries. Its caller asks the boards for them.

## Wrong guesses

A board whose turn was new to the reader first counted as one that had failed, so the reader waited for another. But the third board is asked only when one is paused, and was then new. That read would have waited half a second.

Going to the store at once was wrong too. A member that is lost may have led etcd, so every read would have waited a second for the election, which none did before.
Now gateways learn all three turns from the status that they ask for each second anyway. A new turn sends a round to the third board, and to the store only if that is late as well.

## The tests

`tests/catalog/test_freshness.py` has every pair of boards told and every pair asked, a board that forgets, a writer that stops halfway, and a late post of an old generation.
The simulator gives its sites three boards on two seeds in three, of which one at a time loses calls and forgets.
