# `supersede` takes a lost field for a changed one, and hides a sound step

**Status.** Fixed.

**Found by.** A lead from reading the rules for lost fields.

**How it showed.** Lynx lost both fields of a step that Orca had too. One was sent to Lynx again,
unchanged, with `supersede` and no number. That opened an attempt, and hid the run at both sites from
that step on. The promise: `supersede` that only repeats fields hides nothing.

**Cause.** A step's checksum can tell only if all its lost fields are sent. With `supersede`, a lost
field that it could not tell about counted as changed, even if another site had those very bytes.

**Fix.** With no number, such a field is compared with the other sites' copies, and restored if they
agree. If no site has it, and nothing else makes the upload a restart, the upload is refused.

**Cost.** A restart that sends only part of a lost step, which no other site has, needs its number.

**Tests.** `test_one_lost_field_that_comes_again_with_supersede_hides_no_sound_step` and the test
after it in `tests/cluster/failures/test_lost_copies.py`.
