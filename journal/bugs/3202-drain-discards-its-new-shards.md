# 3202. A drain discards the shards that it has just made

**Status.** Fixed.

**Found by.** The simulator, with `--seed 1 --flash --timers short --seconds 60` and the three faults of flash, at its first run.

**How it showed.** All five flash disks of a site were drained. Status called them empty, with no missing copies and no repairs waiting, and they were wiped. One field was lost. Two others had been called lost for a moment before that.

**Cause.** A stripe's new holders enter the catalog together, once the last has its shard. Until then the finished shards are strays. A stock-taking found them, saw that the draining disks still had theirs, and set them aside as surplus.
Repair then named disks that had nothing. Only the old shards' removal would have noticed. That waits for running requests, and status does not count it as a repair.

It needs no flash. Any drain of several of a stripe's disks could meet it, if one shard took a `scrub_pause` longer than another. With more such disks than parity shards, wiping them after `settle` lost data, unless it was still aside.

**Fix.** A stray shard is not surplus while its holder is leaving. Repair also asks the new holders again after it has named them, which covers a second janitor and a drain that was undone.

**Cost.** One call for each shard that moves.

**Tests.** `a_drain_of_all_of_a_stripes_disks_survives_a_repair` in `tests/simulation/flash_scenes.py`.
