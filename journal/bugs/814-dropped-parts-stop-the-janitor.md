# Upkeep divides by zero when a volume's only parts are dropped

**Status.** Fixed. The fix for [728](728-waiting-parts-pass-a-quota.md) caused it.

**Found by** a model testing the fixes of freeing, corrections and owners.

**How it showed.** A closed volume held only waiting parts, and a new attempt replaced them one by one. The janitor's round then failed with `ZeroDivisionError`, before it reached expiry. Under a load of restarted parts that happened 89 times in three minutes. It passed once the volume was reclaimed.

**Cause.** Freeing the first part noted the second as the volume's live field. Once that had gone too, sealing took the volume for its own, though no field was ever committed in it.

**Fix.** Sealing takes only volumes with committed fields.

**Cost.** None.

**Tests.** `test_upkeep_goes_on_while_a_volumes_only_parts_are_dropped_in_turn` in `tests/cluster/writing/test_unneeded_bytes.py`.
