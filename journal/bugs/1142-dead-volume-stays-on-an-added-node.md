# 1142. A volume with no live field stays on an added node

**Status.** Open. Nothing was lost or wrong.

**Found by.** The simulator, with seed 71031 on 60a39929. It repeats there, in 400 CPU seconds. On later commits that seed is another history, and passes.

**How it showed.** "Files of a volume outlive its fields": at the end, orca-node-5 alone had volume 1, of 1,122 bytes. The clean-up had been told to go on for over a minute.

**Cause.** Not traced. The node was added empty after 66 s, so the volume was copied to it. Orca later had a machine's power cut, and its catalog was set back and lost. The node logged nothing about the volume.
That commit also had [1010](1010-first-change-gets-another-outcome.md), and nothing shows whether it played a part.

**Fix.** None.

**Cost.** Space that is not freed.

**Tests.** None.
