# Another site saves a rescue's private fields as open

**Status.** Fixed. Without the lines between them, the messages are saved as open at a site that has not heard of the rescue, which [no lake can know](../../docs/promises.md#what-no-lake-can-know).

**Found by.** A model reproducing a known limit.

**How it showed.** A rescue's files were ingested with no project at a site that had not heard of the rescue, and any reader got the fields. With every link up, the same happened if the rescued catalog had its site in maintenance.

**Cause.** Only [records](663-rescued-files-lose-their-project.md) told other sites of the found keys, and a site in maintenance turned even those down.

**Fix.** The rescue adds those records whatever the site's state. It also writes a line of text before each field, unless the field's run is known to be open and the site knows no project. An upload that has such a line begins a run only with a project, or `-`. The line cannot name the project, which is just what was lost. A mark in the file's name was rejected, since it would not survive `cat`, an archive or curl.
No fix is possible for the bare messages. They are the very bytes that the model wrote, and the site that gets them has heard of neither the run nor the rescue. So it sees just what it would see if a writer began an open run behind a cut, which it must take. A mark inside a message would change the bytes that the rescue exists to save.

**Cost.** The files are no longer bare messages. `grib_copy` drops the lines.

**Tests.** `test_found_files_are_not_opened_by_another_site` and `test_a_rescue_reserves_found_keys_at_a_site_in_maintenance` in `tests/cluster/failures/test_after_a_rescue.py`.
`test_found_messages_stay_private_without_the_lines_between_them` in `tests/security/test_open_gaps.py` is expected to fail.
