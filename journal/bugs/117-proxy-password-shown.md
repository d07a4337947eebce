# An error showed the proxy's password

**Status.** Fixed.

**Found by.** A model reading the libraries against the code.

**How it showed.** While the proxy refused to reach the provider, `/v1/sign-in` gave anyone its address with the password. The log held it too.

**Cause.** The text of aiohttp's error was passed on, and that quotes the proxy's whole address.

**Fix.** The gateway words the reason itself, from the kind of error and its status. That also covers a proxy's address that is malformed.

**Cost.** None.

**Tests.** `test_a_failed_fetch_does_not_show_the_proxys_password` in `tests/security/test_provider.py`.
