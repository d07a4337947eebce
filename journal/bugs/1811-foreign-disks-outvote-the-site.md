# 1811. Another lake's disks outvote a site's own

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** An added machine had four disks of another lake, and the site had three. A gateway that restarted refused the site's own.

**Cause.** Until the catalog was believed, every disk had a vote on whose catalog it was.

**Fix.** Only disks at places that the catalog knows have a say, and each node has one vote. Disks count only on a tie.

**Cost.** None.

**Tests.** `many_disks_of_another_lake_do_not_outvote_a_site_whose_catalog_is` in `tests/simulation/disk_scenes.py`.
