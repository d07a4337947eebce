# A pickled lake filled in keys again

**Status.** Fixed.

**Found by.** [An independent tester](../breaking-prepared-reads.md).

**How it showed.** `lake.without_filling_in()` refused a request while a site was silent, and its pickle answered it.

**Cause.** The recipe that a pickle holds lacked the setting.

**Fix.** It has it.

**Cost.** None.

**Tests.** `tests/cluster/reading/test_filled_in_mark.py`.
