# A mirror passes over another project's published run, and does not say so

**Status.** Open.

**Found by.** An independent test of the manual.

**How it showed.** An outsider's selector fitted a private run, which was then published. None of it was copied, and the mirror reported no lag or trouble.

**Cause.** Only a project's writers may copy its runs. A new order gets `Forbidden`, but for a standing one `list_steps` leaves the run out without a reason.

**Fix.** None yet. `list_steps` should pass that refusal to `refuse`, so that it becomes the mirror's `trouble`.
