# 1750. Part of a closed step is saved uncompared

**Status.** Fixed.

**Found by.** A model checking a record of clients' calls.

**How it showed.** One variable of a closed site's step was uploaded elsewhere. Equal bytes were announced twice, or hidden by `replace`. Other bytes became a rival.

**Cause.** The account had only a checksum of each step, and a comparison that it could not make counted as made.

**Fix.** The account [carries digests](../what-a-closed-site-is-owed.md#comparing-with-a-closed-site). A part that still cannot be compared is refused. For a subscriber, the site in service now compares.

**Cost.** Such a part must wait, or be sent with its whole step.

**Tests.** `one_variable_of_its_step_is_compared` and `a_field_that_cannot_be_compared_is_refused` in `tests/simulation/account_scenes.py`.
