# 630. A third site corrects a run past its silent copy

**Status:** fixed.

**Found by** a model testing the fixes of corrections and withdrawals.

**How it showed.** A run was copied to Lynx for a year while Kestrel was down. Kestrel then took a correction while Lynx was down, and gave it the original's one day. Lynx would hide its copy on its return (B1, M8).
The fix of [108](108-correction-beside-a-silent-site.md) left this.

**Cause.** Only the correcting site's own knowledge said who had had the run, though Orca answered and knew of the copy.

**Fix.** Each site that answers also names the sites that it knows to have written the run. A holder that no answering site has heard of is still [unknown](limit-a-site-behind-a-cut.md).

**Cost.** A correction gets `Unavailable` for more silent sites: all that any answering site knows to have had the run. It makes no further call.

**Tests.** `tests/cluster/simulations/test_amending.py`.
