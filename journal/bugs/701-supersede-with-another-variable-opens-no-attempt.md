# `supersede` opens no attempt for steps that are not there, if they precede only other variables

**Status.** Open.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** A run had one variable on day 3. Another was sent for day 2, with `supersede` and
no number. No attempt was opened, so day 3 stayed readable, and the old job is not kept out. The
promise: `supersede` opens the next attempt unless the upload only repeats fields or adds variables
to steps that are there.

```sh
python -m checks.histories --real --strict --calls 'ingest params=165 days=3 site=orca; ingest params=167 days=2 site=orca supersede'
```

**Cause.** Not traced. Fields that follow their own variable's last seem to count as additions,
whether or not their steps are there.

**Fix.** None yet. This errs towards hiding nothing, so the manual could state it instead.

**Tests.** Its case in `checks/histories/known.py` has an example, which
`tests/simulations/test_model_histories.py` expects to fail.
