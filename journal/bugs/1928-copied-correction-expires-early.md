# A copied correction expires early after two sites have left

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** One site keeps a run for a year, and is out of the config. A step is corrected at a second site and copied to a third, and the second is retired with no `release`. The first returns and hides its field, and the correction expires with the short copy.

**Cause.** Only `release` hands on that a correction is [unconfirmed](1924-correction-while-site-is-out.md). `copy` does not, nor, by reading the code, does a mirror.

**Fix.** None has been tried. A transfer must carry that state in the commit that saves the copy. Until then, `release` a site's runs before retiring it.

**Cost.** None yet.

**Tests.** `test_a_copied_correction_waits_for_a_removed_site` in `tests/simulation/test_retiring.py`.
