# Seed 701309: lost fields that the status did not show

## What happened

On commit 5957533, all four shards of a small stripe were overwritten. Requests listed its fields as lost at 1122.3 s of simulated time.
At 1128.1 s the status still said that none was.

Lost fields were counted only at the end of an attempt at repair. That attempt began at 1121.0 s, and its one block of a few kB waited for its turn
at the node's `repair_rate`, which this seed sets to 150 kB/s. The same turn served the rereading of another stripe, before its copies were freed.
Meanwhile all four nodes reported the damage in every heartbeat, and the janitor ignored that, since the stripe was already being repaired.

At 300 MB/s the same happens behind a queue of large shards, which is just when fields are lost.

## How it was found

The logs showed no repair at all, so our first guess was that the stripe waited in the janitor's routine queue. Printing the queues showed them
empty, and the job running. The stacks of all tasks at 1127 s showed where it waited.

The first run with prints took another course. Each reading of the simulated clock advances it, so a print must read `world.now`.

## The fix

The janitor counts a volume's lost fields as soon as more of its disks report damage than it can do without, apart from any repair
(`upkeep/survey.py`). Checks also have a turn of their own on each node, so that no repair waits behind one. A node may therefore read at twice `repair_rate`.

Copies whose files vanished while their nodes were stopped are reported as damage by no node. They are counted once the nodes' inventories show that too many are absent.
