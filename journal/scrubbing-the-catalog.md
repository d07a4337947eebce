# Scrubbing the embedded catalog

## Seeds 52007 and 53938

On 2d04e9b both seeds left a site asking for a rescue. We ran them again there, with prints that do not read the clock.

| | 53938 | 52007 |
| --- | --- | --- |
| Bits are flipped in the catalog's three files | 5, at 1058.5 s | 40, at 1171.0 s |
| Meanwhile | 11 s of commits, a restart of both gateways and a checkpoint, with no error | 12 s of commits, with no error |
| Two of four disks are emptied | About 1068 s | About 1182 s |
| The damage shows | At 1069.5 s an append by the second gateway finds the file malformed | At 1183.3 s both gateways read a head of 1265 beside 1439 committed entries |
| The rebuild | Refused, as two nodes are blank | The same |

So the cause is the same in both: damage lay unread while the nodes could have replaced the store, and was read when they no longer could.
The earlier guess was that the checkpoint after a node's loss is the first thing to touch the damaged pages. That was wrong as stated. In 53938 two checkpoints
went through after the damage, and an append met it. In 52007 no checkpoint ran at all. Why both showed within two seconds of the loss is still not known.

We then put the scrub into that commit, and switched it on by virtual time two seconds after the damage, so that the history is the same up to there.
It found the damage on its first pass in both seeds, and the store was rebuilt within 0.1 s. The same two disks were emptied afterwards, and both seeds broke no promise.

## What a scrub must do

SQLite's own check was enough for 53938, but passed the store of 52007. So the scrub also reads the checkpoint and every entry as a starting gateway would.
It first moves the write-ahead log into the file, drops the file from the page cache, and uses a new connection, since an open one answers from its own pages and its own copy of the schema.

Closing any descriptor of a file drops the process's POSIX locks on it, and with them SQLite's. So the descriptor that is used to drop the cache stays open.

Finding damage takes the store out of service. A scrub therefore does not run while the nodes could not replace the store, since a store with a damaged page may work until they are back.
The window is now `scrub_pause`, a minute by default. Damage and the loss of two machines within that minute still need a rescue.

## A rebuild that starved

A restore is refused if another gateway has committed since the nodes were asked, and a busy gateway could do that for ever.

| Option | Verdict |
| --- | --- |
| Stop all appends before asking the nodes | If the nodes then cannot rebuild the store, a gateway for which it still worked is stopped too |
| Append an entry that no one can decode | It needs nothing new of the store, but the doubter must win a race for the index against the same busy gateway |
| **Stop appends once an attempt has been overtaken** | Chosen. The nodes have just shown that they can rebuild it |

The stop sets the head to 2⁶², in one write that compares only the generation. Every gateway takes that for damage and joins the rebuild, and by its code so does one of the earlier release.
At most the one entry that was already decided can still be committed. In the test, a rival that commits during every attempt now costs one more attempt. An attempt that loses deletes its upload from etcd.

## The write-ahead log with several writers

SQLite before 3.51.3 can corrupt a file if one connection's checkpoint overlaps another's commit. We never saw that happen. Each write now holds a lock until its automatic
checkpoint has ended. The lock is on the `-wal` file, which SQLite itself never locks. The folder's lock would have done, but a paused writer would then have kept other gateways from opening the file to read.
