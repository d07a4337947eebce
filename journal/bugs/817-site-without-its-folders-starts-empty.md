# A site whose folders are all missing starts empty, and looks sound

**Status.** Fixed.

**Found by.** A model testing the fixes for deploys and the catalog.

**How it showed.** An answer is never silently incomplete (B5). A run had five steps at one site and three at another. The first site started again without the folders of its nodes and catalog, as when no disk has been mounted. `settle` said `Settled`, status showed 0 streams, and `date=all` gave three steps as a whole answer. With the catalog's file in place, the five were listed as lost.

**Cause.** Blank nodes and an empty store are all that `LogReplicas.recover` asks of a new site, and nothing outside those folders records that the site has run. The fix for [new addresses](731-new-addresses-start-an-empty-site.md) left this, since no config changes.

**Fix.** None at first. The units wait for the mounts in `/etc/fstab`, and the manual now says to list the disks there.
Each site's catalog could record the other sites' lake names, and count a site with another name as unreachable. That needs a command to accept a site that has begun anew on purpose, and does not help a lake of one site.

**Since then.** No gateway begins a catalog without `site create`. See [Creating and moving by order](../creating-and-moving.md).

**Tests.** `tests/operations/test_unmounted_disks.py`.
