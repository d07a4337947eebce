# 1361. A released field counts as lost

**Status:** fixed for the status and for repair. A volume that has lost a released field is still not sealed until that step has gone, and keeps its copies meanwhile.

**Found by** a scene in which a mirror's target is wiped.

**How it showed.** `lost_fields` and `missing_copies` stayed above 0 for a field that its owner had released, and that nobody would send again.

**Cause.** A released field's bytes stay until the rest of its step goes, and repair counted every field that is kept.

**Fix.** Losses are counted among the fields that are still needed. We did not treat released fields as expired, since that would change a rule of the log that older gateways apply too.

**Test.** `test_a_released_field_is_no_loss` in `tests/cluster/failures/test_loss.py`.
