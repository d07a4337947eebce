# 2843. A run with new keys is refused on a hidden grid

**Status.** Fixed.

**Found by.** A model testing the fixes of input.

**How it showed.** An outsider's first NetCDF run had the same areas as a project's hidden grid file, and got `BadRequest` for the unknown key `model`.

**Cause.** The fix of 2661 lists the run to see whether it is new, and a listing refuses a key that no visible field has.

**Fix.** Such a run counts as new.

**Cost.** None.

**Tests.** `test_a_run_whose_keys_its_writer_has_never_seen_can_share_a_hidden_grid` in `tests/security/test_private_grids.py`.
