# A mirror does not extend a step that something else saved first

**Status.** Fixed.

**Found by.** An independent test of the manual.

**How it showed.** Two owners mirrored one run, for 12 s and for a year. The second mirror ended with 10 of 24 fields, and reported no lag or trouble. A short `copy` or upload at the target does the same.

**Cause.** A mirror passes over the versions that its site has, whatever their expiry, and never brings back one that has expired there.

**Fix.** Before any step expires, and before an order changes or ends, each mirror extends the steps that it fits and that others have saved. Its row has the entry up to which that was done, so a restart renews nothing.

**Test.** The scenes `it_keeps_a_step_that_was_first_saved_for_less_by_a` and `it_extends_only_what_it_fits_and_only_once`, in tests/simulation/mirror_scenes.py.
