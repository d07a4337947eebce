# Publishing `experiment=ctrl` opens `activity=ctrl`

**Status.** Fixed.

**Found by.** A model testing the fixes to rights.

**How it showed.** Two private runs had their own stream names. Publishing one opened both.

**Cause.** The exact name had the keys' values without their names.

**Fix.** It has both.

**Cost.** Two such runs cannot be published apart.

**Tests.** `test_the_same_word_under_another_key_is_not_published` in `tests/security/test_exact_rights.py`.
