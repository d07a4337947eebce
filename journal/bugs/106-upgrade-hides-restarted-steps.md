# An upgrade from 0.2 hides steps of a restarted run

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A job restarted at one site and went on at another, while just one of the two had
been upgraded. The second site acknowledged its steps, and hid them once both had format 3.

**Cause.** An upgraded site passed over the restarts that a site of format 2 told it, and told such
a site of none. So the later steps were saved as attempt 0, and the restart overtook them when it
arrived.

**Fix.** A site now adopts the restarts that it is told, with all earlier ones of their site, before
it commits. One that is still in format 2 also tells its own. `supersede` is refused while any site
is known to be in format 2, since that site cannot hear of it.

**Cost.** No run can be superseded at an upgraded site until all sites have left format 2. A site
that has been silent since the gateway started is not known to be older.

**Tests.** `test_a_site_hears_of_all_restarts_of_one_that_has_not_been_upgraded` in
`tests/simulations/test_between_sites.py`, and
`test_a_run_with_steps_at_a_site_of_format_2_cannot_be_changed_from_a_newer_one` in
`tests/compatibility/test_format_2.py`.
