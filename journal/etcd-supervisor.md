# Every etcd directory is doubted at start

## The problem

C is down, A and B acknowledge a write, and all stop. B comes back on an older copy of its disk,
with C. They elect a leader and the write is gone. `test_unsupervised_etcd_loses_an_acknowledged_write`
shows it on 3.4.16 and 3.4.23, and the test after it tells the same story under supervisors.

## Options

| Option | Verdict |
| --- | --- |
| Keep a start counter elsewhere, and trust a directory that matches | A copy taken during the same run matches. Not built. |
| `--force-new-cluster` on the best member | It drops entries that this member does not yet know to be committed. Not built. |
| Doubt every directory: rejoin as a learner, or compare all three logs | Chosen. It needs no record that could itself be old. |

The price is that two restarted members wait for the third, and that an innocent restart copies the
database again: about a second for a small one. A side effect helps: each return retires the member's id, so
most old copies belong to an id that the cluster no longer knows.

## Reading the log without running etcd

The comparison needs each log's last term and index. Starting etcd alone prints them, but a started
member dials its peers, and the line does not show membership changes that are logged and not yet
committed. Those matter, because a supervisor can die between removing, adding and promoting. So
`raft_log.py` reads the write-ahead log and snapshot itself, with their checksums. That took 0.07 s
on a member that had just taken a 100 MB checkpoint and some 10,000 other entries. It ties us to
etcd's file format, which a test checks against the real program. `plan.py` then decides without I/O.

All three must answer anyway, so the first in the config coordinates, with no election. An order to
start carries a token that lapses when the member does anything else, so a late order does nothing.

## Damage

etcd checksums its log and not its database, and its own periodic check raises an alarm that stops
all writes. Instead each of our values carries a checksum, and each supervisor reads its member's
values and compares its keys with the others'. A member that fails puts its directory aside.
A joiner waits for these audits, or it might copy the damage.

If only two members run, both pass their checksums and their keys differ, nothing says which is
right. Either may stand down, and the usual end is an empty catalog, rebuilt from the nodes.

## What went wrong

- **A replacement took 6 s with a password and 1 to 3 s with TLS.** The learner had caught up in
  60 ms. The promotion went to a follower, which hung until our 5 s time-out. Asking the leader
  itself brought the median to 1.0 s in one run and 1.4 s in another.
- **A few recoveries still take 6 to 10 s.** In the one that we looked at, the joiner spent 6.5 s
  as a learner, which matches etcd's time-out for a dropped first proposal. The other two serve
  meanwhile, so we left it.

The measured recoveries, and 80 rounds of bad disks without a lost write, are in [earlier figures](earlier-figures.md).
Real power loss, with unsynced writes dropped, is not part of those runs.

## What doing without it would cost

The supervisor is 1,200 lines, and 260 of them read and compare etcd's private log. Since gateways can rebuild the catalog from the
nodes, a review asked whether any of it is needed. [`without.py`](etcd-supervisor/without.py) tells each story twice on a real
site: under supervisors, and with the same etcd 3.4.16 merely started again, as systemd would. The site has three members, three
nodes and one gateway on one busy machine, and a catalog of a few steps. The time is until the next step is saved. "Down" means
that none was within 40 s. Each is one run of commit 9d32e0c, and a range is of three.

| Story | Supervised | Plain etcd |
| --- | --- | --- |
| Idle, all three supervisors | 0.2% of a core, 192 MiB | |
| All members restart | 1.9-2.5 s | 0.5-1.1 s |
| Two restart, and the third stays down | **Down** | 1.3 s |
| One returns empty | No wait | No wait. It kept its old id, without its votes |
| Then another dies | 2.2 s | **Down**: this time the empty one had panicked |
| One returns old, then another dies | 0.1 s | **Down**: the old one had panicked |
| All return empty | 2.1 s | **Down**, until someone founds a cluster |
| An old member and one that missed a write make a quorum | **Down**, until the third returns | 2.1-2.9 s. etcd lost the write, and the nodes gave it back |
| The same, with a node restored beside that member and another down | Down | Down: the nodes' own rule waits |
| All members restart, and two of six nodes are dead | 2.6 s | 2.4 s |
| All return empty, and two of six nodes are dead | Down | Down |

No step was lost in any story that ended with a site serving.

The wrong guess was that the supervisor is what keeps a write safe from an old directory. With the nodes up it is not: the story that
this file opens with lost nothing under plain etcd, and there the supervisor only costs time. What it does buy:

- **Bad disks heal without an operator.** Plain etcd stays a member short, and the next failure stops the site.
- **A large site starts with several nodes dead.** `belief.py` trusts a supervised store once half the nodes answer. Any other store
  needs all but one, since two silent nodes may be the only ones with the last entry.

| Option | Saves | Verdict |
| --- | --- | --- |
| Plain etcd | About 900 lines, by estimate: flags, passwords and compaction stay | Not taken, for both reasons above. |
| Keep the supervisor, but found a new cluster whenever the quorum is lost, and read no log | 260 lines, and the tie to etcd's files | Not taken. It is as quick on a sound site (2.1 s), but every power cut becomes the last row: with two nodes dead, as is likely among a hundred, the site waits for a rescue. |
| Let two members resume without the third | Nothing, but it would end the waits in bold under "Supervised" | Not built. The store could then be set back, so it would need all but one node, as plain etcd should. |

Not tried: a disk set back below the file system, which shows no sign of it; a large catalog; damage inside etcd's database.
