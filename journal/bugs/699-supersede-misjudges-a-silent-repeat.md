# `supersede` takes a repeat of a silent site's fields for a restart, and hides a variable

**Status.** Fixed in format 5, by [explicit attempts](../explicit-attempts.md). `supersede` has gone, with [203](203-supersede-hides-its-own-job.md).
The rest of this page describes format 4.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** Orca had a run's first days, and Lynx its last. While Orca was cut off, one
variable's last two days were sent to Lynx again, unchanged, with `supersede` and no number. That
opened an attempt, which hid the other variable for good. With Orca there, it hides nothing. The
promise: if only a silent site of the run could tell whether an upload repeats fields, it gets
`Unavailable`.

```sh
python -m checks.histories --real --calls 'ingest site=orca; ingest days=4 site=lynx attempt=1; cut site=orca; ingest params=167 days=3/4 site=lynx supersede again'
```

**Cause.** `supersede` with no number weighed several signs, each added for one bug. A new field
before its variable's last counted as a restart before anyone asked whether a silent site had it.

**Fix.** One rule replaces them, in `gateway/writing/committing/restarting.py`. An upload restarts
its run if it changes a field or its grid, or takes a variable back to a step that is not there. Any
other hides nothing, and its steps that follow their member's last open the next attempt. While a
site of the run is silent, no step is known not to be there, so an upload that changes nothing is
refused, with the number to add.

The exception of [686](686-supersede-that-fills-a-variable-hides-others.md) has gone: a field that a
readable step lacks is an addition, whatever comes with it. For that, sites tell each other their
readable steps, and which of the fields they have on another grid.

**Cost.** Such a restart needs its number while a site of the run is silent. An upload with
`supersede` that changes nothing looks up the run's readable steps at each site.

**Tests.** `test_what_only_a_silent_site_could_tell_is_refused` and the rest of
`tests/cluster/simulations/test_restarts_without_a_number.py`. The reference model has the rule.
