# A field that was copied, corrected and moved is announced again

**Status.** Fixed.

**Found by.** Seed 2200010 of the simulator, on commit 9a851632. A test of copies also met it, once in four runs under load.

**How it showed.** Lynx's run was copied to Kestrel, one field was corrected and copied too, and
Lynx's steps were withdrawn. Subscribers then got the corrected field a second time.

**Cause.** The withdrawal counted as one of a step with rival bytes. We think that the sites had compared the
correction with the old copy just before that was hidden, and such a note stays until the next check. Any field of that step with
two originals was then told again, even if one had replaced the other.

**Fix.** A field has rivals only if two sites have saved originals of it that were not superseded.

**Cost.** None.

**Tests.** `test_a_move_is_no_news_though_its_step_was_once_noted_as_rivalled` in
`tests/gateway/test_merging.py`. The seed repeats only on its own commit.
