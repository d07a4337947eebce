# A stranger's fields join a project's run after a cut

**Status.** Fixed.

**Found by.** A model testing access.

**How it showed.** A project's run and an open run began with the same keys on the two sides of a
cut. Afterwards members got the stranger's fields in their series with no mark. The stranger could
write on, even for the project's days, which members then could not read.

**Cause.** Records keep the two runs apart, but an answer joined the sites' fields by keys alone. A
site that had the keys as open data never asked again.

**Fix.** An answer that would take a project's keys from another owner's run gets `Conflict`, unless
`site` or `source` chooses one. Once a site hears that a project has the keys, it asks before each
upload, and refuses outsiders while the project's run exists.

**Cost.** The open run cannot go on under those keys. Its fields stay readable.

**Tests.** `test_two_owners_runs_under_the_same_keys_are_never_joined` in
`tests/cluster/simulations/test_owners.py`.
