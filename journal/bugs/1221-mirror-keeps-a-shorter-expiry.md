# A mirror does not extend a step that something else saved first

**Status.** Open.

**Found by.** An independent test of the manual.

**How it showed.** Two owners mirrored one run, for 12 s and for a year. The second mirror ended with 10 of 24 fields, and reported no lag or trouble. A short `copy` or upload at the target does the same.

**Cause.** A mirror passes over the versions that its site has, whatever their expiry, and never brings back one that has expired there.

**Fix.** None yet. A mirror should extend each present step that it fits once, and not again at each restart. So its row needs the target's entry up to which that was done.
