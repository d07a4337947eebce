# Freeing as of a dry run withdraws the copy of a later correction

**Status.** Fixed.

**Found by.** A model testing the storage core.

**How it showed.** A withdrawal with `free` was rehearsed over HTTP. The step was then corrected
with `replace`, and the correction copied to a second site for a year. The withdrawal was then made
with the dry run's `as_of`. It spared the correction at the first site, and its receipt listed
nothing as hidden, but it withdrew the copy, which expired after `keep_aside`. Without `free` the
copy stays. The promise: with `as_of`, a withdrawal spares whatever was saved since (M11, B1).

**Cause.** For `free`, `selecting.fields_for` also names fields that are hidden already, and
`describe` puts their keys into the order's `Copies`. `hiding.obey_for_copies` then hides every
later copy with those keys, whichever version it is a copy of.

**Fix.** The order names for copies only the keys of fields that are still readable, as a withdrawal
without `free` does. The order that hid the others has dealt with their copies.

**Cost.** None.

**Tests.** `test_freeing_as_of_a_dry_run_spares_the_copy_of_a_later_correction` in
`tests/cluster/simulations/test_changes_to_saved_steps.py`.
