# 1954. CSV does not say that it rests on an inferred schedule

**Status.** Open.

**Found by.** A model that compared the manual with the promises.

**How it showed.** The header `X-Inferred` names `date`, but the file has no such mark. Whoever gets only the file takes it for checked.

**Cause.** The CSV has no place for it.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** `test_csv_says_that_it_rests_on_an_inferred_schedule` in `tests/client/test_open_bugs_of_one_site.py` is expected to fail.
