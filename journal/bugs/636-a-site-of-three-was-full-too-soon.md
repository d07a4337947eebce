# A site of three small disks was full with a quarter of them free

**Status.** Fixed. It showed only at sites with no more disks than copies. Larger sites need the larger reserve, which the manual states.

**Found by.** A model testing [the fix for full sites](121-full-site-never-frees.md), which caused it.

**How it showed.** Three nodes refused a step at 73.7% used. A test that ingests once under 75% is used then failed by chance, and had been changed to wait for 60%.

**Cause.** A deep stripe of three volumes needed 22.5% of the disk to be sealed again in parts, and the 3.1% for repair came on top.

**Fix.** Where every disk holds everything, repair can move nothing more to a disk, so its room counts towards a stripe in parts. That alone made the site full at 77%, and the test passed 21 times of 21. But a stripe that is being rewritten takes up to 4% for a moment, which left no margin. So on small disks, whole copies also merge to 2.5 volumes instead of 3.5. The site is now full at 80%.

**Cost.** Where stripes are whole copies on disks under 1 TB, a series of large fields may lie in up to half as many stripes again. That was not timed.

**Tests.** `test_a_full_site_of_three_frees_without_a_lost_node_and_has_three_copies_again` in `tests/gateway/sealing/test_full_site.py`, as it was on 69555ef5, and the one for the reserves of three disks in that file.
