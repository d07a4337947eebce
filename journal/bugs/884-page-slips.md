# Four slips of the web page

**Status.** Fixed.

**Found by** a model testing the release.

**How it showed.** A copy at a site that was down made the whole bar red. Ticking a model that also differed in `generation` unticked the other without a word. The value under the pointer went at each refresh. A join of two runs with different days gave a notice of 57,000 characters.

**Cause.** Sites' bars lay on top of each other. One request holds runs that differ in one key only. The plot is drawn anew for each answer. Missing dates were printed as the lake lists them.

**Fix.** Sites with the same times get a lane each. The page says what it unticked and why. The new plot reads out the same time. A long list shows its two ends.

**Tests.** `tests/frontends/test_page_gaps.py`.
