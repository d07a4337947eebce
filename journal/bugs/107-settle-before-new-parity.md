# `settle` returned before stripes had their new parity

**Status.** Fixed.

**Found by.** A model following the operator's manual.

**How it showed.** After `copies` went from 2 to 3, `settle` returned in 2.5 s and status said that any two shards may be lost. Two lost disks then took 504 of 960 fields.

**Cause.** A stripe was held only to its own code, and status printed the code of the next stripe.

**Fix.** The catalog counts its stripes by parity. Each shard that `copies` asks for and a stripe lacks is a missing copy, which `settle`, the metric and its alert all use. Status also gives the least parity of any stripe. Counting the sealer's backlog was the other way, but that says nothing while no gateway looks after the site, or sealing has no room.

**Cost.** With `sealing: false`, older stripes never get more parity, so `settle` waits until that is turned on.

**Tests.** `test_stripes_lack_shards_until_they_have_the_parity_that_copies_asks_for` in `tests/gateway/sealing/test_on_a_cluster.py`.
