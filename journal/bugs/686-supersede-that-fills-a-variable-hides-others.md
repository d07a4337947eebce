# `supersede` that repeats some fields and adds others hides acknowledged variables

**Status.** Fixed.
[Explicit attempts](../explicit-attempts.md) have since replaced these rules, and the tests that needed them.

**Found by.** Random histories, compared with [the reference model](../../checks/histories/README.md).

**How it showed.** One variable lacked a day that another had. Its file was sent again whole, with
`supersede` and no number. It repeated two fields unchanged, and added the third to a step that was
there. That opened an attempt, which hid the other variable for good. The promise: `supersede` opens
no attempt if the upload only repeats fields or adds variables to steps that are there.

```sh
python -m checks.histories --real --calls 'ingest params=165 days=1/3 site=orca; ingest params=167 days=1/2 site=orca; ingest params=165 days=1/2/3 site=orca supersede again'
```

**Cause.** Any new field before its variable's last one counted as going back in time.

**Fix.** It is an addition if its step is there, nothing changes, and the upload repeats that
variable's last field. Asking only for the step would miss a restart on another grid, or from a
withdrawn step.

[One rule](699-supersede-misjudges-a-silent-repeat.md) has since replaced that exception, so the
missing field alone is an addition too.

**Cost.** None.

**Tests.** `test_a_file_that_comes_again_with_a_gap_filled_hides_nothing` in
`tests/cluster/simulations/test_jobs.py`.
