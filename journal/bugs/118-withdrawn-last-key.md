# A provider's withdrawn last key went on working

**Status.** Fixed.

**Found by.** A model reading the libraries against the code.

**How it showed.** The provider withdrew its only signing key. Tokens signed with it still worked, also after a restart.

**Cause.** PyJWT raises for a set with no usable key. That counted as a failed fetch, which keeps the old keys.

**Fix.** Whatever the provider publishes replaces the old keys. Each key is read by itself, and one that cannot be read is left out.

**Cost.** None.

**Tests.** `test_a_withdrawn_key_opens_nothing_though_no_other_takes_its_place` in `tests/security/test_provider.py`.
