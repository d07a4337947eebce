# A mirror passes over another project's published run, and does not say so

**Status.** Fixed.

**Found by.** An independent test of the manual.

**How it showed.** An outsider's selector fitted a private run, which was then published. None of it was copied, and the mirror reported no lag or trouble.

**Cause.** Only a project's writers may copy its runs. A new order gets `Forbidden`, but for a standing one `list_steps` leaves the run out without a reason.

**Fix.** `list_steps` passes the refusal on, also for steps that are older than the publication. It becomes the mirror's `trouble`, and `caught_up` stands still.

**Test.** The scene `it_names_a_published_run_that_it_may_not_copy`, in tests/simulation/mirror_scenes.py.
