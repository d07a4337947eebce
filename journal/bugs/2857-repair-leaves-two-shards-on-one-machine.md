# 2857. Repair leaves two shards on one machine

**Status.** Open.

**Found by.** A model checking a record of clients' requests.

**How it showed.** A site had three nodes of two disks each. One was away for longer than `repair_after`, and came back. Stripes then stayed on two machines, so that the loss of one machine would leave a single copy.

**Cause.** By reading, `_apart` in `layout/sealed.py` lets shards that are whole copies share a domain when no other is left. `SealedLayout.repaired` then finds a holder for each, and moves none once the machine is back.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** The scene `shards_spread_again_once_their_machine_is_back` in `tests/simulation/open_upkeep_scenes.py` is expected to fail.
