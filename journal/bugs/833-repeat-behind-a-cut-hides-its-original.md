# A field that is repeated behind a cut hides its original

**Status.** Fixed in format 5. See [explicit attempts](../explicit-attempts.md).

**Found by.** The reference model, in the first version of the new rules.

**How it showed.** A moved job sent a field again unchanged, with a higher number. Once the link was back, the original was hidden, though it may have had the longer expiry.

**Cause.** The upload could not compare its bytes with the silent site's, and its claim hid every key that it brought.

**Fix.** The returning site compares its bytes with the claiming site's before it takes the news. It asks through a third site if need be, and [takes no news](../uploads-behind-a-cut.md) until it has an answer.

**Tests.** `test_an_upload_behind_a_cut_hides_only_the_fields_that_it_has_other_bytes_for` in `tests/cluster/simulations/test_jobs.py`, and `test_half_steps.py` beside it.
