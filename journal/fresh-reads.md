# A current catalog without a consensus write: tried and withdrawn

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
| Ask the site's other gateways | Built, then withdrawn: it could miss an acknowledged step |
| Read the store, once for all who wait | Kept. The embedded store needs only a glance |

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
| List the writers in the catalog. A reader uses the shortcut only if it knows them all, and a new writer waits until every reader must have read the list | Looks sound, but was not built. It needs a new record and a rule for removal, delays a new gateway's first step, and rests on the rates of clocks |

So reads go through etcd again, as in the first release. They wait out an election, and the cost at the top of this
page is to be expected again. It was not measured afresh.
