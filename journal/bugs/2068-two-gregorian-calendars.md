# 2068. Two gregorian calendars

**Status.** Fixed for the runs of one model and member. Open for statistics over members or models of steps that are no whole months, and for runs that are stored already.

**Found by.** A model trying public reports and files.

**How it showed.** Runs of this century in `gregorian` and `proleptic_gregorian` can be neither joined nor pooled. The manual also says that both of those need one calendar.

**Cause.** By reading: `refuse_two_calendars` in `query/joins.py` and `_two_calendars` in `reductions/planning/members.py` compare only the calendars.

**Fix.** `ingest` gives times from 15 October 1582 the Gregorian calendar that their run has, or else that of the same model and member in other experiments. It asks for one listing a call.
The two calendars count in different stretches of the integers, so joining them in a request would need sites, the judge and clients all to shift one. Saving every new `standard` run as proleptic would part a new scenario from its stored historical run. Neither was built. `--set calendar=proleptic_gregorian` at ingest avoids all of it.

**Cost.** A run's `calendar` may be another than its files'. If two clients begin a run just as its sibling arrives, they may choose differently, and the second is refused until it tries again. A run that goes on at another site while its first is silent can get both calendars. A step's `put` asks for no listing.

**Tests.** `test_runs_in_both_gregorian_calendars_are_joined` and the test after it in `tests/cf/test_ordinary_files.py`.
