# 2763. A closed site's copy keeps a sound step `mixed`

**Status.** Open. Nothing is lost, and no short answer is called whole.

**Found by.** The reference model, in wide seed 7236. It has been seen only in the simulator.

**How it showed.** Behind a cut, attempt 2 sends Orca one field of Lynx's step unchanged, and Orca closes. After the heal, the rest of the step stays `mixed` until Orca returns, and uploading it to a third site gets `Conflict`.

**Cause.** By reading: only a site in service logs that its bytes were first saved by a lower attempt. So the account still says that attempt 2 saved them, and Lynx keeps its mark.

**Fix.** None has been tried. The marking site could go by its own note that the two versions are equal, if accounts described their fields by version.

**Cost.** None.

**Tests.** `test_a_step_is_not_mixed_by_equal_bytes_that_a_closed_site_has` in `tests/simulations/test_histories_with_faults.py` is expected to fail.
