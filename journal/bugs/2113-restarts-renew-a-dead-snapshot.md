# 2113. Restarts renew a dead snapshot

**Status.** Fixed.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** With `request_deadline` at 20 s and a restart about every 17 s, an expired run is not freed after 70 s. With one restart it goes within 31 s.

**Cause.** The janitor kept a snapshot's age only in memory.

**Fix.** It notes in the catalog when each snapshot that lasts over 2 s must end, by the site's time for expiry (`EndSnapshots`). A site in format 5 still counts from the janitor's start.

**Cost.** At most one more entry every 2 s, while long requests read expiring steps.

**Tests.** `restarts_do_not_renew_a_dead_request` in `tests/simulation/freeing_scenes.py`.
