# What the last testers of format 6 found

**The problem.** Every hour of new testers had found new bugs, and many of those came from the fixes before. We wanted to know whether that had ended. It has not.

## Three testers, on 4f2ffb59

| Part | Finds | Of those, made or reopened by an earlier fix |
| --- | --- | --- |
| The core, with a record of clients' requests | 8 | 2 |
| Clients and connectors | 10 | 4, at least in part |
| The operator's tools | 16 | 5 |

The record had 24 runs on both catalogs, with 663 faults and 46,733 reads. It included jumps of the clocks, rescues and restores, and reads through the lazy view, EDR, Polytope and the command line.
[The list of promises](promise-check/all-promises.md) says which it judged. Its judge was changed in nine places after verdicts had been read, and [an independent reader](checks-under-format-6.md) went through those changes.

## What we learnt

- A rule that goes by the wall clock fails once a clock has jumped, even if it was meant only for restores. The fix of 2656 let one jump disarm withdrawals.
- A rule that tells a short step from an intended one, or a rounded time from an exact one, nearly always moves some ordinary input too. The fixes of 1953 and 2658 each needed two more.
- One test waited for a lucky placement, passed three full runs and failed the fourth. A test's set-up must make its case, and not wait for it.
