# 2862. A withdrawn signing key outlasts its minute

**Status.** Fixed.

**Found by.** A model checking a record of clients' requests against the promises.

**How it showed.** A key that the provider had withdrawn worked for 61 s.

**Cause.** The minute between fetches left out the pause and the fetch itself.

**Fix.** Keys are fetched after 55 s.

**Cost.** None.

**Tests.** `tests/security/test_key_fetches.py` checks the sum of the three times.
