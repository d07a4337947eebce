# 2561. A site that starts anew is still taken for closed

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A site in maintenance lost its disks and was created again, with no link cut. For under a second, it acknowledged steps that another site's whole answer to `date=all` lacked.

**Cause.** The other site went on answering from the account until its next heartbeat had found the new gateway.

**Fix.** A site asks the others about a run before it saves a step. One that still holds the caller's account now asks the caller's gateways about that period first, and drops the account before it replies. This also covers a site that is restored from before it closed, unless it is [behind a cut](1755-restored-site-forgets-its-maintenance.md).

**Cost.** That first step waits for one more call, or for 2 s if one of its site's gateways is silent.

**Tests.** `all_has_the_first_steps_of_a_site_that_has_forgotten_its_maintenance` in `tests/simulation/backlog_scenes.py`.
