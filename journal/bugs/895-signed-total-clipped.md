# A signed running total is clipped at 0

**Status.** Fixed. Open: the reset of a total that no table names gives a negative amount.

**Found by.** A model reviewing input and statistics.

**How it showed.** A local water balance gave 0 for -2.4.

**Cause.** Every total was taken for rain unless its name said otherwise.

**Fix.** Only names that are known never to be negative are clipped.
No rule can tell the reset from a signed total. The fields 4, 8, 12, 4, 8, each of which states that it runs from step 0, are byte for byte those of a balance that lost 8 on its fourth day.
Refusing every unnamed total that falls and stays above 0 would refuse such true files, in order to catch those that state a wrong period. That was not built. `--set param=` a known kind of rain gives the check.

**Cost.** An unknown total that a model empties is no longer noticed. Statistics over time of such running totals need upgraded gateways and clients.

**Tests.** `tests/reductions/test_totals.py`.
`test_the_reset_of_a_total_that_no_table_names_is_no_negative_amount` in `tests/client/test_open_bugs_of_one_site.py` is expected to fail.
