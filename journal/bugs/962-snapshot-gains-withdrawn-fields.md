# A snapshot gains withdrawn fields while a site is silent

**Status.** Fixed. It came with orders, and was never released.

**Found by.** A model that ran the promise check in the simulator.

**How it showed.** An answer was read while a withdrawal spread, and listed two days as withdrawn. Its snapshot delivered those days once the site that gave the order could not answer.

**Cause.** Only that site had the order at its mark. The others' results took it from that one, and the snapshot did not say so.

**Fix.** A snapshot marks the results that took later orders. They count as unreachable while another site of the snapshot does. Listing the orders instead would have made a snapshot as long as the names of its runs.

**Tests.** The last test of `tests/cluster/simulations/test_withdrawing_a_split_step.py`.
