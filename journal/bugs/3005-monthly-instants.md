# 3005. Monthly instants lost days, and had no climatology

**Status.** Fixed.

**Found by.** A model testing files, rights and the web page.

**How it showed.** Values dated the 16th gave a year of 350 days, and those dated the 1st a winter of 93. Means by calendar month were refused.

**Cause.** A period's last instant was cut at its end or given its neighbour's length. One instant a month was always in doubt.

**Fix.** In a series that has shown one instant a month, each stands for its month. The last of other uneven instants makes up for the time before the first.

**Cost.** A run that kept only one day of each month has whole months, marked `inferred`.

**Tests.** `tests/cf/test_statistics_of_files.py`.
