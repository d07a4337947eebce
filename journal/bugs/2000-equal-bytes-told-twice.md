# 2000. Equal bytes told twice

**Status.** Fixed if one site can still read the whole step. Open if it has only a part, as in [1709](1709-lost-or-expired-field-counts-as-different.md), if both copies have expired, or once the stream has had 1,024 more expiries.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Both sides of a cut save the same bytes, and one copy expires. A subscriber hears a `step` and a `backfill` for them. The manual allows it.

**Cause.** By reading: `_differing` in `gateway/simulations/reconciling.py` compares only fields that both sites can still read.

**Fix.** A field that was saved unseen is compared with the other site's expired step by its checksum, and the two versions are noted as equal. A subscriber that comes first has the site do so at once.

**Cost.** One comparison before a step that follows another site's expired version.

**Tests.** `test_equal_bytes_are_told_once_though_a_copy_has_expired` in `tests/cluster/simulations/test_events_across_sites.py`. Its case in which both expire is expected to fail.
