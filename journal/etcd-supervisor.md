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

The measured recoveries, and 80 rounds of bad disks without a lost write, are in `docs/etcd.md`.
Real power loss, with unsynced writes dropped, is not part of those runs.
