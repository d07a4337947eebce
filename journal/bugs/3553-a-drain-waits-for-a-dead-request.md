# 3553. A drain waits for a request that has died

**Status.** Fixed. Nothing was lost, and no answer was wrong.

**Found by.** Seed 10701001 of the simulator, at 65368f76 with `--seconds 100`.

**How it showed.** A site's gateways were restarted under load, and its flash was drained 4 s later. Four of the disks were still in use after 120 s, while the janitor logged that it was waiting to settle a volume.

**Cause.** It is what [3501](3501-a-repair-that-never-ends.md) left. A copy with expired fields stays where it is while an older request may read them, and one that died with its gateway counts for `request_deadline`.

**Fix.** Repair already gave those fields to the new holders. A holder now counts as complete once it lacks no more of them than any other holder, and the old one then leaves the layout. That replaces the wait, and the hand-over between repair and reclaiming that 3501 added.
The copy that is left behind had a wait of its own, even if nothing in it had expired. A request that resumes never reads such a copy, so it now waits only for requests that still run.

**Cost.** One more call to each holder of a volume that is moved and has expired fields.

**Tests.** `a_drain_hands_on_what_a_dead_request_needs_and_waits_for_nothing` in `tests/simulation/waiting_stripe_scenes.py`. It replaces a scene that demanded only that the wait ends, and still demands three copies of the expired fields until the request's deadline.
