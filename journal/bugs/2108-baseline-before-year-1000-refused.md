# 2108. Baseline before year 1000 refused

**Status.** Fixed.

**Found by.** A model doing an analyst's work.

**How it showed.** The baseline `850/to/851` is refused as no date, though `year` takes those numbers. `0850/to/0851` works.

**Cause.** `_baseline` in query/parse/reduce.py takes only four digits for a year.

**Fix.** A year has one to four digits.

**Cost.** None.

**Tests.** `test_a_baseline_may_lie_before_the_year_1000` in `tests/reductions/test_what_a_baseline_needs.py`.
