# 1749. Withdrawn field returns with its site

**Status.** Fixed.

**Found by.** A model testing several sites.

**How it showed.** An attempt repeated a closed site's field, which was then withdrawn. The site served it on its return.

**Cause.** The account hid the field uncompared, so the withdrawal did not name it. The site then spared it.

**Fix.** An upload now hides only the versions that it has compared, by name, so the account and the site agree. The account also spares what a restart's digests match, and a closed site passes no field to another attempt by itself.

**Cost.** Closing reads up to 250,000 digests, which every other site stores.

**Tests.** `a_withdrawal_reaches_the_field_that_a_restart_spared` and `a_field_that_an_attempt_repeated_stays_changed` in `tests/simulation/account_scenes.py`.
