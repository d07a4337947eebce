# `supersede` opens no attempt for steps that are not there, if they precede only other variables

**Status.** Fixed, by a refusal.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A run had one variable on day 3. Another was sent for day 2, with `supersede` and
no number. No attempt was opened, so day 3 stayed readable, and the old job is not kept out. The
promise: `supersede` opens the next attempt unless the upload only repeats fields or adds variables
to steps that are there.

```sh
python -m checks.histories --real --calls 'ingest params=165 days=3 site=orca; ingest params=167 days=2 site=orca supersede'
```

**Cause.** A field that followed its own variable's last counted as an addition, whether or not its
step was there.

**Fix.** The upload is refused, and told to add the `attempt` or leave out `supersede`. The lake
cannot tell a restart that begins with a new variable from an added variable that has other times,
such as a 6-hourly one in a daily run. Opening the attempt, as the manual said, was weighed: the
second kind would then hide the whole run for good, where the last release hid nothing. A job that
has an attempt of its own is not refused, and such a file of its hides nothing.

**Cost.** A script that adds such a variable must leave out `supersede`.

**Tests.** `test_a_new_step_before_only_other_variables_needs_a_number_or_no_supersede` in
`tests/cluster/simulations/test_restarts_without_a_number.py`.
