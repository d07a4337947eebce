# 633. Reinstating at one site revives a field that was corrected at another

**Status:** fixed, but for what [204](204-reinstate-serves-a-replaced-field.md) leaves open.

**Found by** a model testing the fixes of corrections and withdrawals.

**How it showed.** A bad field was withdrawn at Orca, and sent again to Lynx with `replace`. The run was later withdrawn, and reinstated site by site. The bad version came back, and kept the correction out (M10).
The fix of [204](204-reinstate-serves-a-replaced-field.md) left this.

**Cause.** A correction named only keys that had a readable field, so it passed over one whose only version was withdrawn. And `reinstate` with `site` ignores what other sites have withdrawn.

**Fix.** A correction also names its new keys, if another site has fields of those steps.
Any upload is told which versions of its keys other sites have withdrawn, and supersedes those with other bytes, as it does at its own site. The same bytes may still come back, so a run can move and return.
For an upload behind a cut, `reinstate` with `site` yields to a version that another site saved after the withdrawal.

**Cost.** Such an upload waits for its order to reach the other site. It ends the chance to reinstate there, even if its token may not write there. Earlier snapshots still read the field.
`reinstate` of fields that are all superseded now answers with no steps, where it raised `NotFound`.

**Tests.** `tests/cluster/simulations/test_amending.py`, `tests/cluster/simulations/test_reach_of_changes.py` and `tests/simulations/test_versions_behind_a_cut.py`.
