# Catalog reads go through etcd's Raft log

## The problem

A request must see every step acknowledged before it began, so each one starts with a linearizable
read. etcd serves those by a read index, without the log, and builds from 3.4.20 on, Debian 12's
among them, are reported to answer stale after a pause. We did not reproduce that bug.

## Options

- **Refuse those builds.** That rules out the one that `apt` installs.
- **Write on every read.** It grows the history, and fails when etcd is at its quota.
- **A transaction whose untaken branch deletes a key.** etcd decides from the request's shape that it
  may write, and proposes it. It changes nothing and makes no revision. Chosen.

`python -m tests.catalog.stores.measure calls` sends the same five gets both ways (3.4.16, three
members on one shared 32-vCPU EPYC VM):

| | Raft entries added by 1,000 reads | p50 | p99 | 32 callers |
| --- | --- | --- | --- | --- |
| Read index | 14, the supervisors' probes | 3.0 ms | 6.4 ms | 3,058 a second |
| Through the log | 1,012 | 2.7 ms | 27 ms | 3,017 a second |

The first column shows that the reads really are logged, and a test holds it. At the median the log
cost nothing here. The tail varies: the store's own reads had a p99 of 4 ms in the same run. On a
slow disk each read pays one sync. A gateway has one read in flight for all its requests, so the rate is bounded.

## Hedging everything

A paused member neither answers nor refuses, and a proposal forwarded to a dead leader is dropped,
which costs etcd's whole request time-out. So a silent call is sent to the next member after 0.2 s,
writes too. That is safe because each transaction is guarded, and carries a random tag by which a
second copy recognises the first. A test runs every transaction twice. The next commit takes 0.21 s
with the follower in use paused, and 1.1 s with the leader paused, most of which is the election.

## What went wrong

- **Pages of 8 MB.** The contract suite failed: the JSON gateway of 3.4.16 relays at most 4 MiB,
  whatever `--max-request-bytes` says. Entries are now cut into 16 kB pieces, so that a limit on keys
  is a limit on bytes, and an entry above 3 MiB takes a second call.
- **Checkpoints are slow to save:** 8 s for 100 MB, against 0.8 s to load. Chunks go one at a time,
  which leaves room for commits between them, and no request waits for a checkpoint.

## Credentials

With etcd's users on, its gateway is known to refuse client certificates with a common name, as ours have.
So with TLS the certificate alone admits a client, and without TLS a password derived from the
lake's secret does. Tokens are signed, with a key derived likewise, so that they hold across members
and restarts. A gateway cannot log in until a supervisor has turned authentication on, so there is
no moment at which a new cluster holds data unguarded.
