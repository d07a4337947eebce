# A replay promises an expiry for a field that has just been released

**Status.** Fixed. It came with `release`, and was never in a published version.

**Found by.** A model testing the new rules on real processes.

**How it showed.** A step was sent again with `expires="50d"` while its copy was released. Both calls succeeded, and the only copy lasted two days.

**Cause.** The release was logged first, with the old expiry. The commit then lengthened a step whose fields were hidden.

**Fix.** The catalog turns a commit down if a field that it repeats can no longer be read, and the client sends it again. A first fix checked after the commit, and caused [996](996-saved-upload-gets-conflict.md).

**Tests.** `test_a_replay_promises_no_expiry_for_a_field_that_is_released_just_before_its_commit` in `tests/simulations/test_between_sites.py`.
