# A sound site is listed as unreachable when another's stream breaks off

**Status.** Fixed.

**Found by.** Seed 3100009 of the simulator, on commit c627335e.

**How it showed.** While only Lynx's links lost packets, a request at Kestrel listed Orca as unreachable.

**Cause.** We had guessed that Orca was comparing bytes with Lynx. It was not. Lynx's stream broke off, and was read anew from a later snapshot, in which more of its steps had gone.
Orca's result was then older than that loss, and Orca had gained steps since, so one might have moved there. Before values are sent, such a site is read again. Afterwards it was only dropped.
A print in the old commit showed it: Orca was stale in that very request, and lagged in no record.

**Fix.** After a result is replaced, the results are brought to agree just as at first, and those that are replaced are sent again.

**Cost.** A sound site's values may be sent twice.

**Tests.** The scene `a_sound_site_is_read_again_if_a_step_moves_to_it_while_another_breaks_off` in `tests/simulation/site_scenes.py`.
