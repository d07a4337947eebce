# A correction expires early after a site was out of the config

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** One site kept a run for a year, and another had a short copy. A step was corrected while the first was out of `hosts.yaml`. It was put back and hid its field, and the correction expired with the copy.

**Cause.** A correction was confirmed by the config's sites alone.

**Fix.** It stays [unconfirmed](../whole-expiry.md) while a site that has had steps of its run is out of the config. The lake cannot tell whether that site will return. Refusing the correction would stop all corrections of a run that came from a retired site, and a time limit would only put off the loss.

`release` is allowed for the same reason, and the site that keeps the copy lists it as unconfirmed in turn. Our first fix lacked that, and a moved correction still expired.

**Cost.** Corrections of a run that was ever at a retired site do not expire, until they are withdrawn with `free`.

**Tests.** `a_correction_takes_the_expiry_of_a_site_that_is_put_back` and `a_correction_that_is_moved_still_waits_for_a_removed_site` in `tests/simulation/lasting_scenes.py`.
