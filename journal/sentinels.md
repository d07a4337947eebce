# Three sentinels in place of all siblings

[Noticeboards](noticeboards.md) have since met the aim. **This was built, and taken out again. So a round's cost still grows with a site's gateways, and the aim of 1.3 times for eleven is missed.**
It is [2.1 to 2.6](a-lean-gateway.md#beside-the-release). With sentinels it was 1.28, in one trial on a busier machine, and no clock decided what a read sees. But a site of five or more gateways refused changes while three particular ones were all lost. The release needs only one gateway, and no promise may get weaker for speed.
[The patch](sentinels/sentinels.patch) has the code and its scenes, and applies to 74a1d364. The rest of this page describes it.

## The problem

A read [asks every sibling](fresh-reads.md) for news, since any of them may have acknowledged a change. Each costs about 0.4 ms at each site, a read waits for the slowest, and one dead gateway sends every read to etcd.

## Why something must give

Without a clock, whoever a reader asks must include someone whom every writer has reached. A writer needed only a majority of etcd and two of the log's five holders.
So a reader must ask all gateways, four holders or two members of etcd, or else writers must reach something more.

| Option | Calls a round | Verdict |
| --- | --- | --- |
| All siblings | 10 | **Kept** |
| Ask etcd | 1 | [Tried](reading-during-the-round.md#many-gateways). It costs as much as 17 siblings |
| Ask four holders, and the sequencer for any news | 5 | Not built. Writers would lose nothing. But it is 1.45 times one gateway's cost by arithmetic, gains only from seven gateways on, and puts busy nodes in every read's way |
| Ask two of etcd's supervisors | 2 | Not built. It too would cost writers little, and their loops are idle. But the simulator has no supervisors, and they would need the entries and a rule for their own restarts. It is the next thing to try |
| List two gateways. Another waits for one of them, or else for 4 s | 2 | A clock would decide whenever a gateway is cut off from both |
| List some, and tell one of them before *applying* an entry | 2 or 3 | With all of them lost, the others could not apply what is already committed, and so could not even read |
| **List three, and tell one before *committing* an entry** | 3, or 2 for one of them | Built for sites of five or more, and withdrawn |

**The wrong guess** was that three gateways lost at once are rare enough to give up, since three lost disks already lose an open volume. But lost gateways had never stopped a site while one was left, and now an operator might have to act.

## The rule

1. The log names three **sentinels**, on different hosts where it can. The janitor replaces one that is down. With fewer than three gateways serving, it names none, and reads ask all siblings again.
2. Whoever is about to mark an entry committed first **foretells** its index to one sentinel of the list that holds before that entry. The sequencer is a sentinel, so it usually tells only itself.
3. A sentinel answers a round only once it has applied all that it was foretold before the question came.
4. A reader needs all three answers, and the same list after their news as before. Otherwise it reads the store.

## Why it holds

Take an entry that was committed before a request began, and a reader that lacks it. All that was acknowledged or shown anywhere is committed, so this covers steps, revocations, events and replays alike.

- If no entry between the reader's and that one names other sentinels, it was foretold to one whom the reader asks. That one gives it as news, or does not vouch.
- Otherwise the first such naming was foretold to the reader's own list. The reader gets it, sees that the list has changed, and reads the store.
- **A paused or cut-off sentinel** does not answer, and after 20 ms the reader turns to the store. When it runs again it still has what it was told.
- **A killed sentinel** has forgotten. But an entry is in the store before it is foretold, and a starting gateway vouches for nothing until it has finished the store's last entry.
- **A writer that stops after foretelling** leaves a sentinel in doubt, and reads go to the store. After two heartbeats the sentinel proposes an entry, which finishes the one that was left.
- **A rebuilt store** has another generation. A sentinel that is told of one other than its own vouches for nothing until a later read of the store.
- **A writer that reaches no sentinel** is refused. If their heartbeats have failed, it is refused before the store has its entry.

An operator may take all three out of the config. If they are stopped, nobody can get their answers, and no clock matters. If they still run, the old rule for a changed list applies: every gateway holds its acknowledgements back for 4 s. That also widened the promise's limit on clocks, from adding a gateway to removing one.

## The tests

`tests/simulation/sentinel_scenes.py` turns off the periodic read of the store and its limit of 3 s, so that only the sentinels protect a reader. Any two of six gateways are paused, killed or cut off while steps are saved and tokens revoked.
Each of these changes fails a scene: not telling a sentinel, a sentinel not noting its own entry, a sentinel not asking itself, ignoring a changed list, and never finishing an entry that was left. The last three passed the first scenes that we wrote, since heartbeats and upkeep brought the news anyway.

Four seeds of the whole simulation (2, 5, 6 and 8), with five gateways a site and 45 s of faults each, broke no promise.

## Measured

`python -m benchmarks.many_gateways --rounds 2` ran once on a busy machine, with sentinels. A small point cost the lake 3.68 and 3.64 ms with one gateway, and 4.87 and 4.53 with eleven.
