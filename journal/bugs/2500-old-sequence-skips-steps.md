# 2500. An old sequence skips steps

**Status.** Fixed.

**Found by.** A model testing the fixes of subscriptions.

**How it showed.** A subscriber of one variable of a copied run kept a `sequence` from format 5. After the upgrade, resuming from it skipped two steps.

**Cause.** The first fix of [2007](2007-sequence-moves-after-copy.md) no longer counted copies that the selector does not fit, so old numbers named later steps.

**Fix.** Each log notes its first change in format 6. Earlier copies count as they did, and a number is refused if subscribers may have counted them in different orders.

**Cost.** One number for each simulation in the catalog.

**Tests.** `test_copies_of_other_fields_count_only_if_they_were_made_in_format_5` in `tests/gateway/test_meaning_of_a_place.py`.
