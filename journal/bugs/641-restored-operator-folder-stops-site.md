# A deploy from a restored operator's folder stops a sound site

**Status.** Fixed. The fix of [a gateway that missed a change](624-removed-gateway-returns.md) caused it. No data was lost.

**Found by.** A model testing the fixes for gateways that are out of step.

**How it showed.** The manual says to back up the folder `federation`. Two nodes left in two deploys after a backup. With the backup restored, `federation init` wrote the same `lake.yaml` from the same `hosts.yaml`, but with revision 1 in place of 2. A gateway that reloads such a file answers 503. Its message says to deploy again, which does not help, and to raise the number, which does. A tool that rewrote the YAML dropped the comment that held the numbers, with the same effect.

**Cause.** `revisions_after` counts from the folder's own `lake.yaml`, and `Editions` compares only the numbers. So a config that lists exactly what the site runs counts as an old one.

**Fix.** A revision rises at least to the time of the change, so a restored folder's next one is the highest. An edition carries its config's fingerprint, and a gateway takes the higher revision of an equal config, and keeps it through later reloads. The numbers are saved among `routes`, where earlier releases ignore them and no tool drops them.

That left a restored folder whose first deploy only adds something, which raises no revision. Its gateways answered 503, and a site that it added said that it had been removed, since another site's gateways lacked it and had a higher revision. So `federation init` also notes when it wrote each changed config. One that was written after all of another's changes is the later, and a gateway that has it takes that time for its revision.

**Cost.** A gateway that misses the first change from a restored folder answers 503 until it gets it, even if that only added a node. A gateway still refuses a config that is older than the site's and differs from it, as after an operator's clock was fast. The refusal says what to do.

**Tests.** `tests/membership/test_editions.py`, `tests/operations/test_restored_config.py`, and `test_a_revision_outlives_a_yaml_tool_and_rises_from_a_restored_folder` in `tests/security/test_federation.py`.
