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
| Ask the site's other gateways | Chosen |

A change is acknowledged only by a gateway that has applied it, and a gateway that starts is ready only after reading
the store. So a gateway that has everything its siblings have applied has everything acknowledged. The reply carries
the entries that the asker lacks, so ingest does not send reads to etcd either. A lone gateway asks nobody.

The store is read instead if a sibling is down, not ready, 20 ms late, on another config or history, or over 128 entries
ahead. Each gateway also reads it every 2.5 s, and stops vouching after `site_deadline` without it, so a site that has
lost etcd still says so. The catalog's processes now take 3 to 4 ms a request, nearly all of it their idle cost.

## What it assumes

That the gateways know each other, as reclaiming and the closing of orphaned volumes already did. A heartbeat from a
gateway that is not in the config turns the shortcut off for a minute, and so does a node that has logged entries which
no sibling knows of. What is left uncovered is a gateway started without a reload of the others, and cut off from all of
them while it reaches etcd and the nodes. Its steps could go unseen until the next heartbeat of those nodes, or its
very last one until the next read of the store.
