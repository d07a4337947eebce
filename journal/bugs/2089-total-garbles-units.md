# 2089. Total garbles units

**Status.** Fixed.

**Found by.** A model trying public reports and files.

**How it showed.** The total of `kg.m-2.s-1` has the units `kg.m-2.`, which UDUNITS cannot read.

**Cause.** `units_times_seconds` in `model/meaning.py` cuts text out of the units without parsing their operators and powers.

**Fix.** Pint parses the units into names and powers (`model/units.py`), and the total's are written from those. UDUNITS was not taken: it is compiled, and turns `mm` into `0.001 m`. A test compares with it.

**Cost.** Pint is a dependency. With it the plain install takes 145 MiB, where its check had allowed 142. Its import takes a quarter of a second, when a process first meets the units of a rate.

**Tests.** `test_a_total_follows_the_units_of_its_rate` in `tests/cf/test_statistics_of_files.py`.
