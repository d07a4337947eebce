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

## The testers of the fixes

Four more testers tried the fixes, and found over twenty further bugs. About half were made by those fixes, among them two losses and a leak, which were repaired.
The full suite caught one more leak, in the first fix of 2839.

## The last record

A new tester made ten runs on 1864a321, five on each catalog, with 287 faults and 9,836 reads. The judge was left as it was. Two runs passed, and eight had 120 violations:

| Violations | Cause |
| --- | --- |
| 36 | Bug 2863, a restart that was lost |
| 66 | Thirty fields were lost when the harness wiped two machines. That is more than the first promise allows, but they had been left there by bug 2857 |
| 7 | Stale reads after `maintenance --end --stopped`, which [the manual](../docs/maintenance.md#ending-it) states |
| 3 | Mistakes of the judge |
| 8 | Tracebacks in logs, from injected disk errors and one shutdown |

The fixes of 2850, 2859, 2860 and 2862 to 2864 came after that record.

## The scripts that first showed the bugs

Of the 392 scripts of earlier testers, 383 passed on 8d80fd78. Three still show their bugs, 1872, 2068 and 2074. A new rule refuses the set-up of the other six:

| The script's case | The rule | The test that replaces it |
| --- | --- | --- |
| A correction while the original's site is down | It waits for that site | `test_a_correction_is_refused_while_a_site_that_has_the_run_is_silent` |
| Equal bytes, and then a takeover, while the first site is down | The same | `test_equal_bytes_of_a_higher_attempt_are_no_news` |
| Two cases of a restart beside a site of 0.2 | Only 0.4 may run beside this release | `test_nothing_is_saved_or_answered_with_a_site_of_too_old_a_release` |
| A rollback, and a rescue, beside a site of 0.3 | The same | `test_neither_a_rollback_nor_a_rescue_moves_the_format`, which plays both beside 0.4 |
