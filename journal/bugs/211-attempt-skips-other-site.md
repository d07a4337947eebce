# An attempt's receipt leaves out another site's fields

**Status.** Fixed.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** A model testing simulations.

**How it showed.** An attempt that `supersede` had opened wrote earlier steps, which another site
held. Neither the dry run nor the receipt listed them, and the next read mixed both attempts.

**Cause.** Such an attempt was assumed to have claimed its steps already, so its claim was not
urgent.

**Fix.** A claim is urgent whenever it takes a step and another site has fields in the span, or is
silent.

**Cost.** Such an upload waits for the other sites.

**Tests.** `test_an_attempt_that_supersede_opened_lists_what_it_later_hides_elsewhere` in
`tests/cluster/simulations/test_jobs.py`.
