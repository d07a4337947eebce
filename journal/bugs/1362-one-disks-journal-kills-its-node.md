# 1362. One disk's journal can kill its whole node

**Status:** open. Nothing is lost.

**Found by** an independent trial of the manual.

**How it shows.** If `v1/journal.sqlite-shm` of one disk is truncated under a running node, the node dies of SIGBUS at that journal's next write, and so its other disks stop until it restarts. A page of that file that a dying disk cannot give would do the same.

**Cause.** SQLite maps that file into memory.

**Fix.** [A patch](1362-private-journal.patch) keeps that index in the process's own memory. The trial passes with it, and so do the tests of restores, rescue and several disks.
It was not applied, since it changes what a journal sees when its files are set back in place, and the promise check has not run with it. It would also make `Journal._went_alone` needless.
