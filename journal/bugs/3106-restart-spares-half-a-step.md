# 3106. A restart spares half a step at a site that was silent

**Status.** Fixed.

**Found by.** A model that recorded clients' calls under faults.

**How it showed.** A cut-off site saved a step. Another site restarted it, and saved one of its fields again with the same bytes. After the heal the first site kept that field and hid the other, where the manual says that it hides both.

**Cause.** A site compared its possible rivals before it took a restart that carried no fingerprints. That was meant for restarts from before format 6, but a restart with nothing to spare carries none either.

**Fix.** Only a restart that the record shows to be from before format 6 is taken that way.

**Cost.** None.

**Tests.** `a_restart_hides_a_silent_sites_field_whose_bytes_are_sent_again_after_it` in `tests/simulation/restart_scenes.py`.
