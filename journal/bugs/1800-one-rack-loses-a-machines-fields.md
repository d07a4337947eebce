# 1800. Machines that name one rack lose fields with one of them

**Status.** Fixed.

**Found by.** A model testing disks, placement and the catalog.

**How it showed.** Four machines of four disks named one `domain`. The site sealed with 10+3, and lost all 64 fields with one machine. Status had shown no missing copy.

**Cause.** A site of one domain counted each disk as a domain, and copies were spread by domain alone.

**Fix.** [One rule](../spreading.md) falls back from domains to machines, then nodes, then disks.

**Cost.** Such a site gets a narrower code, here 2+2, and seals its stripes again.

**Tests.** `machines_that_name_one_rack_are_each_a_domain` in `tests/simulation/spreading_scenes.py`.
