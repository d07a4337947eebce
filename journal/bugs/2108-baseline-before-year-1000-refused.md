# 2108. Baseline before year 1000 refused

**Status.** Open.

**Found by.** A model doing an analyst's work.

**How it showed.** The baseline `850/to/851` is refused as no date, though `year` takes those numbers. `0850/to/0851` works.

**Cause.** By reading: `_baseline` in query/parse/reduce.py takes only four digits for a year.

**Fix.** None has been tried.

**Tests.** `test_a_baseline_may_be_before_the_year_1000` in `tests/reductions/test_what_a_baseline_needs.py` is expected to fail.
