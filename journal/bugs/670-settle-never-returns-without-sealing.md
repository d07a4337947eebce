# `settle` never returns if `copies` is raised while sealing is off

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** `settle` is to return once a site has its copies. A site that had sealed with two copies got `copies: 3` and `sealing: false`. `settle` then said for ever that copies were missing, with no repair waiting, and status gave no cause. [The fix](107-settle-before-new-parity.md) that counts missing parity names this as its cost, but the manual does not. The last release returned.

**Cause.** Only the sealer gives a stripe more parity. Status prints the line about older stripes only while sealing is on.

**Fix.** `settle` and status say that stripes gain parity only while `sealing` is on, and so does the manual. The copies really are missing, so `settle` fails, and does so at once. Sealing against the setting was rejected, since an operator may have turned it off to stop just that work.

**Cost.** None.

**Tests.** `test_settle_ends_and_says_why_if_only_sealing_could_add_the_copies` in `tests/operations/test_missed_deploys.py`.
