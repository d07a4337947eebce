# 633. Reinstating at one site revives a field that was corrected at another

**Status:** partly fixed.

**Found by** a model testing the fixes of corrections and withdrawals.

**How it showed.** A bad field was withdrawn at Orca, and sent again to Lynx with `replace`. The run was later withdrawn, and reinstated site by site. The bad version came back, and kept the correction out (M10).
The fix of [204](204-reinstate-serves-a-replaced-field.md) left this.

**Cause.** A correction named only keys that had a readable field, so it passed over one whose only version was withdrawn. And `reinstate` with `site` ignores what other sites have withdrawn.

**Fix.** A correction also names its new keys, if another site has fields of those steps. Without `replace` the older version can still be reinstated at its own site, since the later writer may have no rights there.

**Tests.** `tests/cluster/simulations/test_amending.py`. The open case is in `tests/cluster/simulations/test_reach_of_changes.py`.
