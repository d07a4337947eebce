# A gateway that is paused in a SQLite commit stops its sibling

**Status.** Fixed.

**Found by.** A model writing tests that pause a gateway, which then failed now and then.

**How it showed.** Two gateways shared a SQLite catalog. While one was paused in the middle of a write, every upload and revocation at the other got `Unavailable`. Reads went on, and no answer was wrong. But the manual says that clients move to another gateway. The tests had been changed to pause only between commits.

**Cause.** The paused process kept the file's write lock, and nothing can take a lock from a living process.

**Fix.** A gateway that has waited 4 s for the lock, while a sibling is silent, puts the file aside as it would a damaged one, and rebuilds the catalog from the nodes. An entry that the sibling was committing is on the nodes already. Any other goes into the old file, where it cannot be committed. The change that met the lock is tried again in the new file.

Putting the file aside after any long wait was rejected: two busy gateways could take it from each other for ever. Each silence is blamed once.

**Cost.** Changes wait about 5 s, and an old file is left beside the catalog. They still wait for the whole pause if too few nodes answer for a rebuild, or if it came in the millisecond in which the sibling opens the file.

**Tests.** `tests/operations/test_locked_catalog.py`. The other tests pause at any moment again.
