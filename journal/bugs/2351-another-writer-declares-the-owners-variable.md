# Another writer declares the owner's variable

**Status.** Fixed.

**Found by.** A model testing the writers' clients.

**How it showed.** A writer replayed one field of an undeclared variable, with the schedule of another variable of the run. The owner's answers then lost a real gap, or listed false ones.

**Cause.** The fix of 1856 took an undeclared variable for a new one.

**Fix.** A variable is new only if this site has no field of it beyond the upload's, and no other site has a readable one. The upload's own fields do not count, so that a retry passes.

**Cost.** One more call to each site, for an upload that declares a variable of a run that has begun. Only the owner may do that while a site of the run is silent. A writer that is not the owner, and sends a new variable's first steps side by side, may get `Forbidden` between the first one's commit and its declaration.

**Tests.** `test_another_writer_cannot_declare_a_variable_that_is_there` in `tests/security/test_exact_rights.py`.
