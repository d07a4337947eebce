# The plot draws a line across absent months

**Status.** Fixed.

**Found by** a model testing the release.

**How it showed.** Monthly means of January and December were joined by a solid line.

**Cause.** A gap was told by the distances between neighbouring points, and two points have only one.

**Fix.** A statistic's line breaks wherever a period begins after the one before it has ended.

**Tests.** `tests/frontends/test_page_gaps.py`.
