# A correction's new variable joins another member's name

**Status.** Fixed.

**Found by.** A model testing the writers' clients.

**How it showed.** One `replace` corrected two members, saved as `m1` and `m2`, and added a variable. Both new fields went under `m1`, so withdrawing `m1` hid a field of member 2.

**Cause.** The fix of 2126 gave a new key the name of the first corrected field of its time, of whatever member.

**Fix.** The name is looked up by member and time.

**Cost.** None.

**Tests.** `test_a_new_variable_goes_under_the_name_of_its_own_member` in `tests/cluster/simulations/test_names_of_corrections.py`.
