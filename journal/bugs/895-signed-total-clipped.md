# A signed running total is clipped at 0

**Status.** Fixed.

**Found by.** A model reviewing input and statistics.

**How it showed.** A local water balance gave 0 for -2.4.

**Cause.** Every total was taken for rain unless its name said otherwise.

**Fix.** Only names that are known never to be negative are clipped.

**Cost.** An unknown total that a model empties is no longer noticed. Statistics over time of such running totals need upgraded gateways and clients.

**Tests.** `tests/reductions/test_totals.py`.
