# A job that changes its own field with `supersede` hides its other files

**Status.** Fixed in format 5, by [explicit attempts](../explicit-attempts.md). `supersede` has gone, so no upload hides a job's other files. See `test_a_rerun_hides_and_announces_only_what_differs` in `tests/cluster/simulations/test_jobs.py`.
The rest of this page describes format 4.

**Found by** random histories, once the allowances that had hidden it were taken out of [the reference model](../../checks/histories/README.md).

**How it showed.** A job sent two days with `supersede`, and then other bytes for one field of the first. That opened a further attempt, which hid the rest of what it had sent. The manual may be read to allow this. It was shown in the simulator only.

**Cause.** A job that sends other bytes for its own field with `supersede` is starting again, as the
last release's manual says. That hides every step from there on, and the receipt and the dry run
list it all. A later sentence, that a restart keeps the files that its job had sent, did not say
that this ends when the job starts again.

**Fix.** The manual says so, and points to `replace` for a correction. Keeping the job's earlier
files was weighed: a script that saves a run and then restarts it, both with `supersede`, would be
left with old later steps after the new ones. Refusing would break that documented use.

**Cost.** None.

**Tests.** `test_a_job_that_changes_a_file_which_it_had_only_repeated_starts_again` in
`tests/cluster/simulations/test_jobs.py`.
