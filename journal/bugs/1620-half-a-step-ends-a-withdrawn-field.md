# 1620. Half a step ends a withdrawn field

**Status.** Fixed.

**Found by.** A model judging a change of the reference model.

**How it showed.** A silent site had a withdrawn and a readable variable of a step. A higher attempt replaced only a third. That is no takeover, yet `reinstate` no longer brought the withdrawn one back.

**Cause.** The silent site believed the uploading site, which had seen a whole step.

**Fix.** At first, a site that was not asked looked whether the attempt lacked any of its readable fields. That failed for a step at two silent sites, since each knew only its own.
Now no upload ends a withdrawn field that it does not send: see [the rules](../no-guesses-behind-a-cut.md).

**Cost.** While a writer of the run is silent, no upload replaces a field.

**Tests.** `tests/simulation/takeover_scenes.py`.
