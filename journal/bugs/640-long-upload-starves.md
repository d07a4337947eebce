# A long upload is turned down while another site writes the same period

**Status.** Fixed. The fix of [611](611-two-sites-both-save-one-key.md) caused it.

**Found by.** A model testing the fixes of attempts and parts.

**How it showed.** Three jobs wrote their members without a pause at one site. An upload of another
member for that whole period, at a second site, got `Unavailable`. The last release saved it at
once. Nothing is lost, and the upload succeeds once the others pause or leave its period.

**Cause.** A commit is turned down if another site asked about any time in its span, whatever the
members and variables. Only the site whose name comes later ever waits.

**Fix.** An upload that has been turned down twice asks for a turn with its next inquiry. The other
site's uploads of that period wait until the turn ends. If both sites want one, the first name has
it. Naming the variables in each inquiry would have kept megabytes in the catalog, and would not
help jobs that do share a variable.

**Cost.** Those uploads wait for twice the time of a try. That doubles with each further try, up to
5 s. A turn only orders the uploads, so a wrong clock can cost time but no right answer.

**Tests.** `test_a_long_upload_is_saved_while_another_site_writes_other_variables` in
`tests/cluster/writing/test_racing_writers.py`.
