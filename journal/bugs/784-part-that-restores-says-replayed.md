# A part that restores lost fields is called `replayed`

**Status.** Fixed. The fixes for lost parts caused it.

**Found by** a model testing the fixes of freeing, corrections and owners.

**How it showed.** A step that was saved in parts was lost, and a part was sent again. Its fields were restored, but the receipt said `replayed`. The manual and the last release say `saved`.

**Cause.** `Parts.commit` restores the fields before the commit that writes the receipt, which then finds them sound.

**Fix.** The order carries the steps that were restored.

**Cost.** None.

**Tests.** `test_lost_fields_are_restored_in_place_only_if_they_are_known_to_be_the_same` in `tests/cluster/failures/test_loss.py`.
