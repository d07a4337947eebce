# 2744. A volume waits two passes for its scrub

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A volume went unread for 1.9 passes, which on a large disk is 40 days and not 21.

**Cause.** Every pass began at a random volume.

**Fix.** Only a node's first pass does, and the later ones begin at the same number. A restart still draws anew.

**Cost.** None.

**Tests.** `test_every_pass_takes_the_volumes_in_one_order` in `tests/node/test_scrub_passes.py`.
