# 1748. Corrected field returns with its site

**Status.** Fixed.

**Found by.** A model testing several sites.

**How it showed.** An attempt repeated a closed site's field, which was then corrected. The old bytes came back as a rival.

**Cause.** The account hid the field uncompared, so the correction did not name it. The site then spared it.

**Fix.** An upload now hides only the versions that it has compared, by name, so the account and the site agree. The account [carries digests](../what-a-closed-site-is-owed.md#comparing-with-a-closed-site).

**Cost.** Closing reads up to 250,000 digests, which every other site stores.

**Tests.** `a_field_that_an_attempt_repeated_stays_changed` in `tests/simulation/account_scenes.py`.
