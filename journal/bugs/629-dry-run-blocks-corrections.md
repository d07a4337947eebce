# 629. A dry run at another site blocks corrections

**Status:** fixed.

**Found by** a model testing the fixes of corrections and withdrawals.

**How it showed.** A dry run at Lynx saved nothing. From then on, `replace` at Orca got `Unavailable` whenever Lynx was silent, though a dry run is to change nothing (M8). A refused upload does the same.
The fix of [108](108-correction-beside-a-silent-site.md) caused this.

**Cause.** Every upload tells the other sites that its site writes the run, before it is decided. Corrections took that to mean that the site has had the run.

**Fix.** A dry run no longer tells them so. The first upload of a run at a site is decided as a dry run first, so one that is refused tells them nothing either.

**Cost.** One more round trip for a run's first upload at each site. An upload that passes that trial and then fails, as when its gateway dies, still counts: other sites must be told before it saves.

**Tests.** `tests/cluster/simulations/test_amending.py`.
