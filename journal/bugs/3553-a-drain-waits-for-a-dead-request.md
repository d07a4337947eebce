# 3553. A drain waits for a request that has died

**Status.** Open. Nothing is lost, and no answer is wrong.

**Found by.** Seed 10701001 of the simulator, at 65368f76 with `--seconds 100`.

**How it showed.** A site's gateways were restarted under load, and its flash was drained 4 s later. Four of the disks were still in use after 120 s, while the janitor logged that it was waiting to settle a volume.

**Cause.** By the log alone, it is what [3501](3501-a-repair-that-never-ends.md) left. A copy with expired fields stays where it is while an older request may read them, and one that died with its gateway counts for `request_deadline`.

**Fix.** None has been tried. Repair already gives those fields to the new holders, so the old one could go once they lack none that it has.

**Tests.** `a_copy_that_only_a_dead_request_needs_is_no_waiting_repair` in `tests/simulation/waiting_stripe_scenes.py` has such a wait, and demands only that it ends.
