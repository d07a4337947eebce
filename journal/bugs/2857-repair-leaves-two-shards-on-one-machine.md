# 2857. Repair leaves two shards on one machine

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests.

**How it showed.** A site had three nodes of two disks each. One was away for longer than `repair_after`, and came back. Stripes then stayed on two machines, so that the loss of one machine would leave a single copy.

**Cause.** `_apart` in `placement/sealed.py` lets shards that are whole copies share a domain when no other is left. `SealedLayout.repaired` then finds a holder for each, and moves none once the machine is back. The same held for unsealed copies. Upkeep spread only data that one domain's loss would destroy.

**Fix.** The janitor keeps watching whole copies that share a domain while the site has one with none of them (`SiteHealth.is_doubled`). Once that domain has a disk with room, repair treats all but one holder in each used domain as draining.

**Cost.** One more move of each such copy. While a machine is away, the janitor looks at 200 of them a heartbeat.

**Tests.** `data_spreads_again_once_its_machine_is_back` in `tests/simulation/flash_scenes.py`, for shards, copies and a site with flash.
