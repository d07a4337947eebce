# `supersede` hides its own job's fields, or more of the run than was meant

**Status.** Fixed in format 5, by [explicit attempts](../explicit-attempts.md). `supersede` has gone, and an upload behind a cut hides only keys that it brought. See `test_a_variable_for_a_run_that_began_behind_the_cut_hides_nothing` in `tests/cluster/simulations/test_changes_behind_a_cut.py`.
The rest of this page describes format 4.

**Found by.** Models testing simulations, and reviewing their design.

**How it showed.** A restart lost its first member once it sent a file for all members. It lost its
first files if those were new or unchanged variables. Adding a variable hid the whole run while an
unrelated site was down. Sending the orography again hid everything since the run's first day.

**Cause.** The job's attempt was looked up only among the upload's members. Files that opened no
attempt left no trace. Any silent site counted as proof of a restart. The restart began at the
upload's earliest field, whatever that was.

**Fix.** A job's attempt now serves all its members, and each member goes on in its own. Files that
open no attempt are noted in the catalog (`NoteSent`), and the job's claims spare them. Silence
matters only if that site has written the run, or was last heard to have it with other variables,
and the upload is then refused. An unchanged field whose variable has no other time does not move
the restart back.

At first only the site that took the restart spared those files. Now every site looks up its own
notes when it hears of a job's claims, so this also holds across a cut. If the job is starting again,
or changes a file that it sent elsewhere, that site is told before the claims are made.

**Cost.** One more catalog entry for a file with `supersede` that opens no attempt. Such a file with
new variables is refused until the site has format 4.

The guesses have since become [one rule](699-supersede-misjudges-a-silent-repeat.md). It also refuses
a file that lacks any variable that a silent site was last heard to have.

**Left open at the time.** While a site is silent, `supersede` is taken for a job that has moved if the upload
follows all steps at the other sites, and lacks no variable that was heard of. It may only repeat the
silent site's steps, or add a variable to a run that began behind the cut. Its site sees the same
upload in each case. It could refuse them all, but then no job that passes `supersede` could begin or
move while a site is down, and each site is promised to go on alone. To let the other site decide
later, every claim would have to name its variables, and sites with different variables would
disagree on whether the run was restarted. The receipt gives the attempt and names the site in
`unasked`, and an earlier snapshot still reads the hidden fields.

**Tests.** `test_one_restart_is_one_attempt_for_all_its_members`,
`test_a_restart_keeps_the_files_that_it_sent_before_it_changed_anything`,
`test_a_constant_field_that_comes_again_moves_no_restart_back` and the test of a cut in
`tests/cluster/simulations/test_jobs.py`, which also has restarts at two sites. The open cases are in
`tests/cluster/simulations/test_changes_behind_a_cut.py` and `tests/simulations/test_open_histories.py`.
