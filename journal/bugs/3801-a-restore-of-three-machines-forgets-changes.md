# 3801. With flash, a restore of three machines forgets acknowledged changes

**Status.** Fixed. No release had it.

**Found by.** A model, reading [the flash tier's](../flash-tier.md) holders against [the argument](../log-holders.md#the-argument) for the log.

**What happened.** A site with flash sends an entry to three holders on flash and to two spare keepers, and not to its two holders on hard disks.
Spare copies avoided the machines of all five holders alike. So at a site with fewer than six machines, both could lie on the machines of the three. That was a third of all entries with four machines, and two fifths with five machines that had two flash disks each.
Those three are also the catalog's machines by preference. If they and the catalog went back to snapshots, an intact fourth machine did not help, as it does without flash.
If it lacked all the later entries, the site went on from the snapshots and served a withdrawn step again. An acknowledged step or a revocation would have gone likewise. If it lacked only some, the site did not start.

**The fix.** Spare copies go to the machines of the holders on hard disks before those of the holders on flash. If no spare copy can lie on a fourth machine, the hard disks get the entry.

**What is left.** An entry lies on five disks with flash, and on seven without. [The promises](../../docs/promises.md#what-no-lake-can-know) now say so.
A holder on a hard disk that has kept running also vouches for the log, though it knows only what the last heartbeat told it. By reading alone, that matters if the three are restored to a snapshot from the last half second, while both spare keepers are silent.

**Test.** `a_withdrawal_outlives_a_restore_of_the_machines_whose_flash_holds_the_log` in `tests/simulation/flash_scenes.py`. Without the fix, two of its variants serve the step again, and the third does not start.
