# 204. `reinstate` serves a bad older version, or a replaced attempt

**Status:** fixed.

**Found by** models testing simulations and upgrades, and a review of the design.

**How it showed.** A day was withdrawn as wrong and saved again. Withdrawing and reinstating the run then brought back the wrong bytes.
Other histories brought back a field that a restart or a correction had replaced, in answers called whole (M10).

**Cause.** There were four. A step that lost its last field was hidden whole, which overwrote the states of its other fields.
Versions were ranked by stream, and not for each key. A correction, a new upload or a restart of format 2 passed over withdrawn fields.
And an expired successor no longer kept its predecessor out.

**Fix.** From format 4 on, a hiding names exactly the fields that it changes (`field_states.py`). Saving a key again supersedes its withdrawn versions at that site,
and a correction supersedes them at every site. The upgrade redraws stored hidings, and applies those rules and stored restarts to withdrawn fields.
In any format, the version that was withdrawn last is chosen for each key, and a successor that expired at another site counts as the last.

A plain upload now also supersedes the other bytes that any answering site has withdrawn for its keys ([633](633-reinstate-at-one-site-revives-corrected-field.md)).

A successor that was saved behind a cut, or before the upgrade, could not do that. It was known only by its site's last 32 stamps, and not at all with `site` once it had expired.
A stream now notes which steps were saved unchecked, and by when. Such a version counts as saved as late as it can have been, even once it has expired or is lost, and its stream is not forgotten while another site has an earlier withdrawal.
The upgrade supersedes a withdrawn field whose successor at the same site has expired.

From format 5 on, [orders name versions](../version-identity.md), and every site knows them. A site that saves a withdrawn key supersedes the old version itself, even behind a cut, so no times are compared.
Where a withdrawal from before format 5 may have had a successor that has expired, `reinstate` refuses, and the caller chooses with `site`.

**Cost.** Format 4. Each hiding keeps its set of variables. An upload that goes back in time looks for withdrawn versions. Fields that format 3 wrongly brought back stay readable.
Where the order cannot be told any more, a field stays withdrawn, and can be downloaded from a snapshot. Nothing is left of a successor whose stream an earlier release has forgotten.

**Tests.** `tests/simulations/test_reinstating.py` has random histories beside a model, and upgrades of such histories. `tests/cluster/simulations/test_amending.py` has the successor at another site, and `tests/simulations/test_versions_behind_a_cut.py` the one behind a cut.
