# A copied correction expires early after two sites have left

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** One site keeps a run for a year, and is out of the config. A step is corrected at a second site and copied to a third, and the second is retired with no `release`. The first returns and hides its field, and the correction expires with the short copy.

**Cause.** Only `release` handed on that a correction is [unconfirmed](1924-correction-while-site-is-out.md).

**Fix.** Sites say so when they compare fields, which every commit asks them to. While a site of the run is out of the config, the commit lists its copies as unconfirmed too. That covers `copy`, mirrors and uploads of the same bytes.

**Cost.** Such copies do not expire either, until they are withdrawn with `free`.

**Tests.** `a_copied_correction_waits_for_a_removed_site` in `tests/simulation/lasting_scenes.py`.
