# 3801. With flash, a restore of three machines forgets acknowledged changes

**Status.** Fixed. No release had it.

**Found by.** A model, reading [the flash tier's](../flash-tier.md) holders against [the argument](../log-holders.md#the-argument) for the log.

**What happened.** A site with flash sends an entry to three holders on flash and to two spare keepers, and not to its two holders on hard disks.
Spare copies avoided the machines of all five holders alike. So at a site with fewer than six machines, both could lie on the machines of the three. That was a third of all entries with four machines, and two fifths with five machines that had two flash disks each.
Those three are also the catalog's machines by preference. If they and the catalog went back to snapshots, an intact fourth machine did not help, as it does without flash.
If it lacked all the later entries, the site went on from the snapshots and served a withdrawn step again. An acknowledged step or a revocation would have gone likewise. If it lacked only some, the site did not start.

**The first fix** sent spare copies to a fourth machine. But an entry then lay on five disks, where the promise says seven, and a holder on a hard disk vouched for a log that it was not given.

**The fix.** All five holders are on flash, and the two hard disks are [reserves](../log-holders.md#with-flash) beside them. A reserve vouches for nothing. The promise has its released words again.

**Tests.** `a_withdrawal_outlives_a_restore_of_all_machines_but_one` in `tests/simulation/flash_scenes.py`, which restored only three machines at first. `test_a_reserve_that_has_kept_running_does_not_vouch_for_the_holders_on_flash` in `tests/catalog/test_log_replicas.py`.
