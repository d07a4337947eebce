# 1362. One disk's journal can kill its whole node

**Status:** fixed. Nothing was lost.

**Found by** an independent trial of the manual.

**How it shows.** If `v1/journal.sqlite-shm` of one disk is truncated under a running node, the node dies of SIGBUS at that journal's next write, and so its other disks stop until it restarts. A page of that file that a dying disk cannot give would do the same.

**Cause.** SQLite maps that file into memory.

**Fix.** A journal keeps that index in the process's own memory, so there is no such file. No other process can open the journal meanwhile. A full disk needs no special case any more.

This changes what a journal sees when its files are set back in place. The promise check ran with it for 70 s, on nodes of two disks, and kept every promise (`--seed 1550`, with 11 swaps, rollbacks, copies, flips and kills).

**Test.** `test_a_journal_maps_no_file_whose_loss_would_kill_the_node` in `tests/node/test_failing_disks.py`.
