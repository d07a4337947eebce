# 1620. Half a step ends a withdrawn field

**Status.** Fixed, unless the step lies at two silent sites.

**Found by.** A model judging a change of the reference model.

**How it showed.** A silent site had a withdrawn and a readable variable of a step. A higher attempt replaced only a third. That is no takeover, yet `reinstate` no longer brought the withdrawn one back.

**Cause.** The silent site believed the uploading site, which had seen a whole step.

**Fix.** A site that was not asked looks whether the attempt lacks any of its readable fields. If so, its withdrawn fields can come back, and are `mixed` like the rest.
It knows only its own fields, so a readable field at a second silent site does not count.

**Tests.** `tests/simulation/takeover_scenes.py`.
