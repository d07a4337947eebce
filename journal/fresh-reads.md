# A current catalog without a consensus write

## The problem

Each read began with a transaction [through etcd's log](etcd-reads.md), at every site. With TLS at 200,000 requests an
hour that cost the catalog's processes 27 ms a request, as much as the nodes, and the gateways about 2 ms a point.

## Options

| Option | Verdict |
| --- | --- |
| etcd's read index | Stale after a pause on the builds that Debian ships, and still an HTTP call into etcd |
| Local reads of a majority of members | Unsafe: a follower may not have applied what it has acknowledged |
| Ask the nodes, which keep the log too | Needs all but one of them, and a site has a hundred |
| Leases: a writer tells every sibling, or waits out its lease | Reads would be free. But safety would rest on clocks, and a dead gateway would stall commits |
| Ask the site's other gateways, as the config names them | Built, then withdrawn: it could miss an acknowledged step |
| Read the store, once for all who wait | The fallback. The embedded store needs only a glance |
| Ask the gateways that the catalog lists | [Kept](#the-list) |

## The shortcut

A change is acknowledged only by a gateway that has applied it, so a gateway that has everything its siblings have
applied seemed to have everything acknowledged. A read asked them for the entries that it lacked, and a lone gateway
asked nobody. It fell back on the store if a sibling was down, late, or on another config or history. The catalog's
processes then took 3 to 4 ms a request. The code is `gateway/freshness.py` in commit 9e64345.

## Why it was withdrawn

It assumed that the config names every gateway that can commit, and nothing enforces that. A heartbeat from an unknown
gateway turned the shortcut off, but a gateway that was added without a reload and is cut off from its siblings sends
them none. The wrong guess was that this gap could be noted and left. `tests/cluster/reading/test_fresh_reads.py` sets it up,
and with the shortcut the old gateway called a step absent that the new one had just acknowledged.

| Repair | Verdict |
| --- | --- |
| Acknowledge nothing until every sibling has confirmed the config | A gateway that starts beside a dead sibling could never write |
| The same, but give up waiting after `site_deadline` | Unsafe: a sibling that is cut off looks dead, yet it reaches etcd and goes on using the shortcut |
| List the writers in the catalog. A reader uses the shortcut only if it knows them all, and a new writer waits until every reader must have read the list | Built later, as below. It needs a new record and a rule for removal, delays a new gateway's first step, and rests on the rates of clocks |

## etcd's own reads are no way out

We meant to use the read index on the builds where it is sound, and expected it to be cheap since it writes nothing. It is not.
CPU milliseconds for one read every 15 ms, with TLS, on etcd 3.4.16 and a busy 32-vCPU AMD EPYC VM. The range is over the member asked.

| Read | The three members, less their idling | The caller | Wait |
| --- | --- | --- | --- |
| Five keys, through the log | 8.4-8.7 | 1.5-1.6 | 8.2-8.8 |
| The same by read index | 6.7-8.0 | 1.4-1.5 | 5.1-5.5 |
| One key by read index | 5.7-6.9 | 1.3-1.4 | 4.5-5.3 |
| One key from one member, with no guarantee | 2.8-3.7 | 1.3 | 3.3-3.6 |

Half of etcd's time is its threads waking each other. A request reads at three sites, so any of these costs more than the rest of a point.

Two more designs were worked through and not built. With the supervisors as witnesses, a writer tells two of three and a reader asks two:
no clock, but two calls a read, one more wait a commit, and the same trouble with a config that names other members. With leases a read
costs nothing, but every frozen virtual machine would be a stale read, since its clock stops too.

## The list

The catalog lists the site's gateways by name and address (`ListGateways`). A read asks all the others on the list, and only if it has read
the store within 3 s, as it does every 2.5 s anyway. Those on a site's first list acknowledge at once. One that is added later holds its
acknowledgements back until 4 s after it saw itself listed, and one that is not listed holds each for 4 s. By then every reader has read the store.

So the list is needed only for speed, and any gateway may rewrite it. Clocks matter in one case: a gateway is added, no listed
sibling of a reader has heard of it, and that reader's clock loses a second in four. Pauses, partitions and restarts of listed
gateways rest on no clock. The price is that an added gateway acknowledges its first step 4 s after it starts, [once](silent-machines.md#coming-back).

A sibling that is down makes reads use the store, and one that is paused costs them 20 ms. A read costs one call for each sibling, shared by all
who wait, so a site of many gateways pays more. The simulator now takes this path on two seeds in three.
