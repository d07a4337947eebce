# 1522. A mirror waits for a closed site's equal bytes

**Status.** Fixed.

**Found by.** Random histories with `--mirrors --maintenance`, seed 233390.

**How it showed.** Both sides of a cut saved the same bytes, and one went into maintenance. A mirror had every field, but did not catch up, and its `trouble` advised a withdrawal.

**Cause.** It tried to compare the closed site's version with its own, which a checksum allows only for a whole step.

**Fix.** A mirror wants no key from an account that its own site serves, unless the account has a note of rivals for that step. Notes of equal bytes would not do, since only a third site may have them.

**Tests.** `a_mirror_waits_for_a_closed_sites_rival_but_not_for_its_equal_bytes` in `tests/simulation/maintenance_scenes.py`.
