# 2662. A returned disk loses its drain

**Status.** Open.

**Found by.** A model testing the fixes of disks and rights.

**How it showed.** A node once ran on an empty folder, and got its disk back. Renaming it then lost a later drain, or revived one that had been undone.

**Cause.** By reading, the fix of 1927 notes the drain for the empty disk, which was the last to enrol under that name.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** None yet.
