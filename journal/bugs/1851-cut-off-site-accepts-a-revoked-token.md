# A site that is cut off accepts a revoked token

**Status.** It stays, since it is what [no lake can know](../../docs/promises.md#what-no-lake-can-know).

**Found by.** A model reproducing a known limit.

**How it showed.** It serves private runs to that token until its link returns or the token expires. `revoke` names the site.

**Cause.** To the site, a cut during which a token was revoked looks just like one during which none was.

**Fix.** None is possible while a site must work alone. It would have to refuse every token in both cases, and so stop its models' output. A limit on the time without news only shortens the leak, and lets one dead site stop the others. An admin who can reach the site's own gateways can revoke the token there, with `--site`.

**Cost.** None.

**Tests.** `test_a_site_that_is_cut_off_refuses_a_revoked_token` in `tests/security/test_open_limits.py`, which is expected to fail.
