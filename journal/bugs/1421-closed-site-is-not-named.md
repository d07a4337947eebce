# Some commands do not say that a site is in maintenance

**Status.** Fixed.

**Found by.** [A newcomer's trial](../newcomer-trial.md).

**How it shows.** Kestrel is in maintenance, and is switched off.

- `cubelake ls` shows Kestrel's rows like any others, though their fields cannot be read.
- `cubelake extend FOLDER` goes to the folder's first site. If that is Kestrel, it waits 20 s, and says only "lost the gateway ... Connection refused". `lake.mirrors()` gives the same error through any site.

**Fix.** Listings mark the site. Once a call has failed, the client asks another site which ones it answers for. A change that names no site goes there, as does the list of mirrors, and any other call's error names the maintenance. We did not send changes on whenever a site is silent, since they might then be made on the wrong side of a cut.

**Tests.** `commands_go_round_a_closed_site_and_name_it` in `tests/simulation/maintenance_scenes.py`, and the manual's week of maintenance.
