# 1704. A takeover ends a withdrawn field that it never sent

**Status.** Fixed.

**Found by.** A model reproducing a known issue on real processes.

**How it showed.** A post-processor's `msl` was withdrawn, and the model's attempt 2 sent its `2t` again. `reinstate` then returned 0 steps, and gave no reason.

**Cause.** A takeover superseded every withdrawn field of its step, so that none could come back beside the new attempt.

**Fix.** It leaves them. `reinstate` asks the sites which attempts the step has, and leaves a numbered field only while it would mix two. Its receipt's `left` says why any field stays.

**Cost.** In a run with several attempts, `reinstate` makes two more calls to other sites.

**Tests.** `tests/simulation/takeover_scenes.py`.
