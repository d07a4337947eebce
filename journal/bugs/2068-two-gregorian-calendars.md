# 2068. Two gregorian calendars

**Status.** Open.

**Found by.** A model trying public reports and files.

**How it showed.** Runs of this century in `gregorian` and `proleptic_gregorian` can be neither joined nor pooled. The manual also says that both of those need one calendar.

**Cause.** By reading: `refuse_two_calendars` in `query/joins.py` and `_refuse_two_calendars` in `reductions/planning/members.py` compare only the calendars.

**Fix.** None has been built. The two calendars count in different stretches of the integers, so sites, the judge and clients would all have to shift one. Saving new `standard` runs as proleptic was considered too. It would change their keys, and a new scenario could then not be joined to its stored historical run, which works today. `--set calendar=proleptic_gregorian` at ingest avoids it.

**Tests.** `test_runs_in_both_gregorian_calendars_are_joined` in `tests/cf/test_ordinary_files.py` is expected to fail without that option.
