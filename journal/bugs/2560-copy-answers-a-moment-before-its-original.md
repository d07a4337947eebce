# 2560. A whole copy answers a moment before its original

**Status.** Fixed.

**Found by.** The simulator, after a change elsewhere had moved its timing.

**How it showed.** A disk and its fresh copy were put back at the same moment. The copy served, and the original stayed refused. No field was lost.

**Cause.** Whichever was heard first won, since a whole disk whose old place is silent counts as moved.

**Fix.** Such a disk waits for 3 s first, which covers a node's look at its folders and a heartbeat. An original that comes later than that is refused, as any second disk of one serial is.

**Cost.** A disk that is moved from a silent place shows as refused for 3 s.

**Tests.** `a_whole_copy_that_answers_a_moment_before_its_original_is_refused` in `tests/simulation/disk_scenes.py`.
