# The listing shows no gap where steps never came

**Status.** Fixed.

**Found by** a model testing the release.

**How it showed.** A run of January and December had a solid bar. So had the copy of a run with five withdrawn years.

**Cause.** `gaps` had only the steps that were hidden at that site.

**Fix.** A summary carries the packed times of any stream that is not evenly spaced. A stretch is also a gap if it is over a day, and over 1.5 times the spacing on both sides. Comparing with the whole run's median was rejected, since every step of a run that became sparser would be a gap.

**Tests.** `tests/frontends/test_page_gaps.py`.
