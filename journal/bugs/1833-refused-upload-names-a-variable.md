# A refused upload or a dry run names a project's variable

**Status.** Fixed.

**Found by.** A model testing rights and libraries.

**How it showed.** An outsider's upload got `Forbidden`. The project's later sea surface temperature had the outsider's `standard_name` and `cell_methods`.

**Cause.** Variables were defined before the owner was checked, and an unused description was replaced only if its units or its method over time differed.

**Fix.** An outsider is refused before anything is defined. From format 6, an upload replaces any description that no saved or waiting step has.

**Cost.** A dry run still numbers its variables in the catalog, where no reader sees them.

**Tests.** `test_a_variable_has_the_names_of_the_upload_that_first_saved_it` in `tests/security/test_refused_uploads.py`.
