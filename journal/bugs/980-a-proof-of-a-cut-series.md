# A request fails where one spelling of a series gives way to another

**Status.** Fixed. [Prepared selections](../prepared-selections.md) caused it, and it was never released.

**Found by.** The property test that asks for every stored key.

**How it showed.** A field was stored both with and without `timespan`, and a request spelled out the one without. The gateway answered 500.

**Cause.** Proofs were extended to answers that omit whole copies. That also let in series whose rows the judge had cut, and those are not among the table's stocks.

**Fix.** An answer with such a series leaves no proof.

**Tests.** `test_a_series_that_gives_way_to_another_spelling_leaves_no_proof` in `tests/query/test_proofs.py`.
