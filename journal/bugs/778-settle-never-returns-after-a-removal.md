# `settle` never returns if a lost node's stripes need a narrower code while sealing is off

**Status.** Fixed. No data is lost. The fix of [766](766-drain-never-ends-without-sealing.md) left it.

**Found by.** A model testing the fixes to storage.

**How it showed.** A site had sealed as 2+2 and turned `sealing` off. Its fourth node was taken out of the config without a drain. `settle` said that a copy was missing until its timeout, and status gave no reason.

**Cause.** Only the stripes on draining nodes were held against the number of nodes left.

**Fix.** So are those on disks that no node has any more.

**Cost.** None.

**Tests.** `tests/operations/test_draining_without_sealing.py`.
