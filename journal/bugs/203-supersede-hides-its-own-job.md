# `supersede` hides its own job's fields, or more of the run than was meant

**Status.** Fixed, but for the two limits under Cost.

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

**Cost.** One more catalog entry for a file with `supersede` that opens no attempt. Such a file with
new variables is refused until the site has format 4. Only files at the site that takes the restart
are spared. A test that is expected to fail shows this. A site that never heard of the run takes
`supersede` as a restart, which is how a job moves behind a cut.

**Tests.** `test_one_restart_is_one_attempt_for_all_its_members`,
`test_a_restart_keeps_the_files_that_it_sent_before_it_changed_anything`,
`test_a_constant_field_that_comes_again_moves_no_restart_back` and the test of a cut in
`tests/cluster/simulations/test_jobs.py`.
