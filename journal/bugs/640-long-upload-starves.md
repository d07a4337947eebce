# A long upload is turned down while another site writes the same period

**Status.** Open. The fix of [611](611-two-sites-both-save-one-key.md) caused it.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** Three jobs wrote their members without a pause at one site. An upload of another
member for that whole period, at a second site, got `Unavailable`. The last release saved it at
once. Nothing is lost, and the upload succeeds once the others pause or leave its period.

**Cause.** A commit is turned down if another site asked about any time in its span, whatever the
members and variables. Only the site whose name comes later ever waits.

**Fix.** None yet. An inquiry could name its variables, or a commit that was turned down could hold
back the other site's next one.

**Tests.** `test_a_long_upload_is_saved_while_another_site_writes_other_variables` in
`tests/cluster/writing/test_racing_writers.py` is expected to fail.
