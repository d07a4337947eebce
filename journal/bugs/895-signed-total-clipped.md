# A signed running total is clipped at 0

**Status.** Fixed.

**Found by.** A model reviewing input and statistics.

**How it showed.** A local water balance gave 0 for -2.4.

**Cause.** Every total was taken for rain unless its name said otherwise.

**Fix.** Only names that are known never to be negative are clipped.
The fields 4, 8, 12, 4, 8 of a total that no table names are byte for byte those of emptied rain, and of a balance that lost 8. So its fall is refused, unless a negative total is read with it, which rain cannot have.

**Cost.** A true balance without a name is refused where it falls and is positive throughout, until it is ingested under a known `param`. A node sees only its own cells and steps, so whether it finds a negative total can depend on how the data lie. The numbers never do. Such totals are read cell by cell, as rain is.

**Tests.** `test_a_total_that_no_table_names_may_be_negative` and `test_the_reset_of_a_total_that_no_table_names_is_no_negative_amount` in `tests/reductions/test_totals.py`.
