# True-size ingest with merges, on separate machines

## The question

Does a site keep level backlogs for ten minutes when each machine takes the full site's 67 MB/s of 100 MB fields, with both tiers, merges and expiry, and one machine is destroyed?
And do real power cuts lose anything with both tiers? One machine cannot say: it has neither the disks nor a way to drop unsynced writes, and its calls cost nothing.
