# 1041. Two attempts conflict after a doubt has ended

**Status.** Fixed. It was caused by the fix of [990](990-repeat-hides-once-its-copy-has-gone.md), and was in no release.

**Found by.** The simulator, with seed 99502 for 40 s, on c84cecb2.

**How it showed.** Attempt 1's steps at Kestrel stayed readable beside attempt 3's at Orca, so reads got `Conflict` for good.

**Cause.** A site that ends a doubt about a run's project states all the run's claims again as its own. Kestrel heard of Orca's upload through Lynx in that form, and asked Lynx for the bytes. Lynx had none, so nothing was hidden.
Our first guess was a fault that destroyed fields at Orca in the same seconds. It had nothing to do with it.

**Fix.** A claim that is stated again names the site that took the upload.

That fix has since been replaced. [An upload hides only what it has compared](../no-guesses-behind-a-cut.md).

**Tests.** `tests/simulation/cut_scenes.py`.
