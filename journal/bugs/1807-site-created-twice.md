# 1807. A site is created twice, from two machines

**Status.** Fixed. Open: a machine that cannot write the record creates the site again.

**Found by.** A model that turned a known limit into a script.

**How it showed.** Before the deploy that follows `site create`, the command was run on another gateway's machine while the disks were unmounted. A whole answer then had 2 of 5 steps.

**Cause.** Only the first machine had a record of the creation.

**Fix.** The command asks each of the site's other gateways, and all must answer that neither they nor their machines know of one. A machine whose config folder is read-only still keeps no record.

**Cost.** All of a site's gateways must run when it is created.

**Tests.** `test_a_site_is_not_created_again_from_another_gateways_machine` in `tests/operations/test_unmounted_disks.py`.
`test_a_site_is_not_created_twice_where_no_record_can_be_written` in `tests/operations/test_open_bugs_of_sites.py` is expected to fail.
