# When a catalog may be believed

The wait of `repair_after` below lost acknowledged steps to a snapshot. [Retiring nodes](retiring-nodes.md) replaces it.

## The problem

Ten steps were acknowledged on nodes 1 and 2 while node 3 was down. The machine with the embedded
catalog and node 1 was then restored from a copy, and node 2 was slow to start. Two of three nodes
agreed with the store, so the site went on, gave the ten sequences out again, and later deleted the
last copies. Separately, deleting SQLite's `-wal` under load left each gateway on a log of its own.
Both wrote entry n to the nodes, which kept whichever came last.

## What cannot be had

To the catalog and the two nodes that answer, that restore looks exactly like a clean start with one
node dead. With writes on two of three, only hearing all three tells them apart.

| Option | Cost |
| --- | --- |
| Always hear every node | A gateway that restarts while one node of a hundred is dead serves nothing. |
| Write to all three | One dead node stops ingest. |
| Look for evidence that a witness is current, or is not | Chosen. |

| Evidence | What it shows |
| --- | --- |
| A heartbeat has told the node the log's index since it started | It cannot be behind by more than a heartbeat. Enough of these settle it at once, which is every restart of a gateway. |
| The journal's inode, or a stamp file's time of change, is not the recorded one | The files are copies. No `cp`, `rsync` or `tar` keeps either. The node does not count until the next checkpoint. |
| Fewer than two nodes hold the last entry | The others were down when it was written, so they say nothing of what came after. |

What is left is a start of the whole site, with a node silent, in which the others hold the same last
entry and show no sign of copying. A disk set back block by block, to a moment at which the third node
had just stopped, passes for that. The site waits `repair_after` for the silent node and then goes on.
Waiting for ever would make every power cut with one dead disk an outage until an operator comes.
If the node does return, the fork is detected, as below. Sequences will have been used twice by then.

## Journals that passed for originals

A journal with no stamp is believed, because those of the first release have none. In the simulator's seed 21560 a damaged journal
started again without one, its machine was rolled back, and acknowledged steps were lost. The full seed breaks 27 rules on c5362cd.
With a stamp written at the reset, it meets the same faults, waits for the slow node, and breaks none. Reading the code then gave four more ways.

| Way | Now |
| --- | --- |
| The journal is damaged while it counts as a copy | No record is written before a stamp is |
| The one write of the stamp, at the start, fails | The same |
| The stamp cannot be read at the start | The journal counts as a copy |
| `rsync` puts back only the write-ahead log, since no other file has changed | The stamp has that file's inode too |

What still shows no sign: a copy of a first release's journal, a write-ahead log that is overwritten in place, and one that is deleted or damaged while its node is down.
These pass for a disk that was set back block by block.

## Detecting a fork

A chain of hashes over the entries was the first idea. An entry is encoded before its index is known,
and a gateway forgets hashes at each checkpoint, so it could not judge a mark that is a week old.
Eras are enough: each gateway's first entry names one at random, and the tables keep the last 4,096.
Whatever is restored, some gateway starts again. A node reports the era of its last entry but one,
since the last may never have been shown. A subscriber sends back the mark that came with its last
step, so it gets an error even after the new history has grown past its position. A bare `after=N`
can only be checked against the head.

Sealing every stream when all journals are copies would protect that too. It was dropped because a
site that was moved to new disks looks the same, and its writers would all be refused.

## The embedded store

A connection now checks the inodes of `-wal` and `-shm` as well as of the file. Reopening is not
enough: closing the orphaned connection writes its pages into the file under the other process. So
the file is renamed and the nodes rebuild it, as for any error that is not about locks or space.
Rollback journals have no `-wal` to lose, but make readers wait for writers.

A node refuses a second entry for an index, which closes the half second before a heartbeat tells a
gateway that its store was set back. Fencing the old generation on the nodes during a rebuild proved
unnecessary: an entry that is acknowledged was on the nodes before the store went missing.

With four such faults under two writers, none of about 1,000 acknowledged steps was lost, for each of
a deleted `-wal`, a deleted folder, and an older copy put back by `cp` and by rename.

## An etcd that cannot start

Two failed starts used to condemn a directory, so a bad flag put all three aside. A trial on an empty
directory catches that, but an older etcd passes the trial and refuses only the real one. So the
directory also records which etcd last served from it. Without both proofs the member reports an
obstacle, and the other two go on if they can.

## Corner cases

These rare cases complete [Recovering and moving the catalog](../docs/catalog.md) in the manual. They describe the lake as it is now.

- A full holder that cannot be replaced counts as a missing copy.
- The reserves lie on the same machines as the holders. They take checkpoints, and changes only while fewer than three other holders sync them promptly.
- `site resume` goes on even without a machine that has both a holder and an etcd member. If an old disk later returns with changes that the site has since overwritten, the disk stays down and untouched.
- The site recognises a rescue's found fields. A line of text before each field that may be private makes any other site or lake ask for the project too. ecCodes skips these lines, so what `grib_copy` writes lacks them.
- After a rescue, a subscriber by name goes on with the other sites that have the run, until this site saves a step or a correction of it. The selector `source=NAME` follows those too.
- After a rescue, a step that was past its expiry is kept only while some node may have its bytes. If none has, it shows as `expired` within ten seconds of every node being up.
