# 1361. A released field counts as lost

**Status:** fixed. A volume that holds only released fields, and has lost one, still keeps its copies until those steps go. Sealing passes it over after two failures, and `seal` does not wait for it. Open for the rest, which the [known issues](../../docs/known-issues.md) describe.

**Found by** a scene in which a mirror's target is wiped.

**How it showed.** `lost_fields` and `missing_copies` stayed above 0 for a field that its owner had released, and that nobody would send again.

**Cause.** A released field's bytes stay until the rest of its step goes, and repair counted every field that is kept.

**Fix.** Losses are counted among the fields that are still needed. A volume whose sealing has failed twice is sealed without its released fields, once older requests have ended. They are not always left out, since only whole layers can be merged by copying. We did not treat released fields as expired, since that would change a rule of the log that older gateways apply too.

**Tests.** `test_a_released_field_is_no_loss` and `test_a_volume_that_has_lost_a_released_field_is_sealed_and_merged` in `tests/cluster/failures/test_loss.py`.
`a_volume_of_released_fields_that_has_lost_one_holds_up_no_sealing` in `tests/simulation/freeing_scenes.py`.
