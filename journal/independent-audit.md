# An independent audit of the fault checks

This is a language model's reading. It wrote none of the lake or its checks, and took nothing from [the authors' table](restoring-the-checks.md) on trust.
It covers the history up to e440bff. Verdicts come from the diffs, unless a run is named.

A new excuse, a rest, a warm-up, a longer limit or a feature switched off counts as weaker. The exception is where the old rule demanded
something that the promises do not, and the new one still catches every real breach.

## The 19 rows of the first audit

Today's check was compared with the one before the commit that weakened it, and with what the audit asked for.

| Rows | Verdict |
| --- | --- |
| 1, 3, 4, 8, 12, 16, 17, 19 | As strict as before, and as the audit asked |
| 13 | Unchanged, as the audit asked |
| 14, 15 | As the audit asked. Seeds with default timers, one in five, do not judge whether space comes back |
| 18 | As strict in what must be found. One bug is met by a scripted read across a cut, not by the workload. Two old bugs of copies are in no test |
| 2: the third disk | **Weaker than before**, since there was no excuse. The audit allows prompt refusals, but two later commits also excused delays. Now tightened. On busy machines [the lake still misses this rule](promise-check.md#an-independent-check) |
| 5: refusals in an outage | As the audit asked. Such refusals stay out of the 50% share, and the promises do not demand that they be served |
| 6, 7: refused subscribers | **Not as strict.** A refused `Follow` counted as served if `may_part` held for any site. That is true of any fault in any site, even one node's, and in these runs one is always near. Now tightened |
| 9: brief steps | **Not as strict**, though as the audit asked. Once a step is saved twice, its stream is not extended, and its events' `expired` is not judged |
| 10: untold steps | **Not as strict.** A step that was saved and withdrawn behind a cut may go untold. [Subscriptions](../docs/subscriptions.md#while-a-site-is-silent) says so, and the fourth promise now does too |
| 11: a lone reachable day | **Not as strict, and not as the audit asked.** Both verdicts still pass where the record cannot tell what the gateway knew. [Since mended](restoring-the-checks.md) |

## Later changes

These are the commits that modify or remove lines of a fault check.

| Commit | What it does | Verdict |
| --- | --- | --- |
| 75ac658, 378342b | Excuse a try that meets the next hang or outage | **Weaker.** Only the try's end was looked at, so one that hung for all of the first hang passed. That is the fault of seed 10095. Now tightened |
| 60a6c5b | Leaves a change's refused tries out of its 120 s | **Weaker.** Any outage anywhere excused a plain upload at a sound site, and a moment of outage excused a try of 60 s. Now tightened |
| 69ac5d1 | Lets a site that missed a publication leave steps out | **Weaker.** Any `unreachable` entry would do, even for other keys. Now tightened |
| 1aa0d10 | Names the variables when it reinstates a day that once had more | **Weaker**, in coverage. No fault now meets a reinstatement that brings back parts of two versions |
| 5d05104 | 13 s to mark a disk; fields that a full site keeps; a subscriber's cause | **Weaker** in the first two, which df21300 and 8532d86 undid. The third is as strict, since a subscription must wait for each site of its run |
| 024ba07, 9513cf6 | Excuse fields kept aside, and a winner told as a backfill | **Weaker**, and undone by 8532d86 and 679a756 |
| 8a49ee3 | `test_later_runs_with_more_steps_spoil_nothing` gets five early runs for two | **Weaker, and it hid a regression.** With two or three, the first assertion fails: a request that the release answered whole is refused. [Since mended](recorded-schedules.md#forecasts), and the test has one to five |
| 07fc6db | `checks.upgrade` begins at 5957533 | **Weaker.** 8dee7df restored a restart from the first release, but no rolling upgrade |
| 32f7e87, 4f4f503 | Choose a seed for one planted bug, and enlarge another | **Weaker** as tests of the check, which has an easier bug to find. They excuse nothing in the lake |
| c385dd5 | Bare calls try each gateway in turn, for 20 s from the first failure | As strict. That is the client's own rule, and the limits on a call are unchanged |
| 478d49c, e53e419 | More room and time to set up a full site | As strict. The site is still filled until it refuses, and must free every expired byte |
| f03de5f | Tests that skip time lift the limit on small jumps | As strict. No promise says that a jump is believed at once. The limit has tests of its own, and the promise check keeps it |
| 58cbaa0, 9d14a62, d51f6a4 | A site that starts without a node must wait and name it | As strict, after d51f6a4. Waiting costs time and no answer, but the release did serve in that case |
| d5e6bf7, c3098ec | Allow a lower attempt, or a join, where a site was cut off | As strict. The third promise allows it, and 83eb56a ties it to the site that answered |
| 735ca34 | Draws no floats that were rounded coarsely first | As strict. Their totals did fall, so a refusal was right |
| 8b311cb | A token's refusal needs a fault of its own site, and leaves the share during its outage | As strict. A site that is down need not revoke |
| 3a3db5c, 9d7db68 | The tests of damage and of disk cost follow the new layout | As strict, and stricter: the second adds shuffled volumes |
| 1da092a | Waits for all sites' repairs side by side | Stricter: 120 s in all, where it was up to 360 |
| 4134d7d, 590c28d, 52de3eb, 028023f, 216d216, 7752110, b4265e9, 544e2eb, 60693ba, 8e465da, e4c009a, a2b759f, 83eb56a, a97c707, d285980, d2c59a7, df21300, 8532d86, 679a756, 8dee7df, 9004f6a, a696305, 8f1151e, c5c56e4 | Restore or add rules, faults and tests | Stricter than their parents. The excuses that they leave are in the first table |
| 301815a, 8b0bbf7, 7a6cfb3, ad92eb8, a46bdac, f33d7d1, f96e8b2, 0a8a69d, e5e7c9e, fb534b9, fd17b58, 001795e, e57c4af | Follow the code, or add a case | As strict |

## What was tightened

| Rule | Now |
| --- | --- |
| A try during a third disk's hang | A later fault excuses only its own time. The rest of the try has 2 s |
| A change's 120 s | Only a withdrawal, reinstatement or publication at every site is excused, and only for the seconds of an outage |
| A refused `Follow` | It is not served. It leaves the share only if an outage parted its sites while it ran |
| A step in doubt | An `unreachable` entry must cover its keys |
| `checks.upgrade` | The release must have sealed stripes. Nodes are killed under load until all are rewritten as cubes |

The first three have tests of the judge that fail without them.
None of the later failures is due to the four narrower rules: see [the runs](promise-check.md#an-independent-check). Of 18 simulated seeds with all faults, one [failed for another reason](promise-check.md#a-reinstatement-that-does-nothing).

The excuses of rows 10 and 11, the subscriber's cause of 5d05104, and 1aa0d10 were then taken out on trial. Eight simulated seeds of 70 s (932000 to 932007),
with kills and cut links, all passed. So these cases are rare, and that trial says little. They were left in, since in each the manual allows what the old rule would report.

## What the promise check does not judge

The design and the manual promise these too. [The check's page](../docs/promises.md#what-it-does-not-judge) lists more.

- **Any target of speed**, or that a fault at most doubles a wait. The simulator's `--waits` has its own limits, in virtual time.
- **Schedules** other than an inferred daily one, `declare`, ensemble members within a step, and forecasts.
- **Quotas, grid files, logins, the lazy view, exported files** and stations by name.
- **Deep stripes.** Its streams have tens of steps, so no stripe nears 1,024. Merging by copying ran only three times in a run of 300 s, and 295 times with a small `volume_bytes`.
- **Clock steps of under an hour**, and a token's own expiry.
- **A cause for a refused read**, in effect. Any fault in a site within 20 s counts, so under all faults only the 50% share holds a lake to serving reads.
- **etcd in the simulator.** So a fault of `rescue` with etcd, which every try shows, passed the simulator and the tests, and was found only on [real processes](promise-check.md#an-independent-check).

## Ending a doubt about a project

5d9eb6e was read, and not tried. It makes no new kind of leak, since it applies an existing rule to a record that comes late. But that rule now holds more often.
If tokens of the same projects, or admins, used one set of keys both openly and for a project behind a cut, steps in doubt may become open where they used to wait.

## The rules of simulations, read cold

Six cases were predicted from [the page](../docs/simulations.md) alone, and then tried on a local cluster: attempts, `supersede`, `replace` with a snapshot,
`free` with `reinstate`, schedules, and a cut-off site with a project. Five came out as predicted.

The sixth saved days 1, 3 and 5, and then day 4. The page said that denser output narrows the schedule "from then on", but day 2 became due too,
since the old spacing had not lasted four intervals. The page now says so. It also says what the reader had to guess: that attempts do not look at
whether bytes are the same, and that `reinstate` goes field by field.

# A second independent audit

Another language model, which wrote none of the lake or its checks, read the 19 rows again in today's code, and every change to a fault check from d38b8de to 69c91c8f.
It used the same test of "weaker". Verdicts come from reading, unless a run is named. No long run of either check was made for it.

## The 19 rows

| Rows | Verdict |
| --- | --- |
| 1, 3, 4, 8, 12, 16, 17, 19 | As strict as before, and as the audit asked. The limits on a call, on recovery and on the share served are those of 5a6c5d5 |
| 13 | Unchanged, as the audit asked |
| 2: the third disk | As the audit asked, and stricter than at the last reading: a resend that is served may no longer wait for the marked disk. **Not as strict as at first**, when there was no excuse, but no lake could meet that rule |
| 5, 6, 7: refusals | As the audit asked. Each needs a cause. Those that an outage demands stay out of the 50% share |
| 9: brief steps | Restored by 5b4b6616. A stream that was saved twice is extended, and its events' `expired` is judged |
| 10: untold steps | Restored by a2c7d6b6. The judge of events no longer looks at faults at all |
| 11: a lone reachable day | Restored by 3dbf0bbc. One verdict passes. Where the faults do not decide it, the judge believes the summaries that the answer carries |
| 14, 15 | As the audit asked. Since db4ebe8c, runs with default timers judge space too |
| 18: planted bugs | Restored by ecd41029. The workload meets the cut link again, on real processes |

| Commit that was still weaker | Verdict |
| --- | --- |
| 8a49ee3 | Restored. Its first assertion holds for one to five early runs, and was also run in its old form. Its second demanded a refusal that is no longer meant |
| 07fc6db | Restored by 3f4e0f26: a rolling upgrade from the first release, by way of the last |
| 32f7e87 | Restored by 2678f638. No seed is chosen, only a layout in which one machine has most clocks |
| 4f4f503 | **Nearly.** The bug is planted as it was, and each seed tried must break a rule. But up to eight seeds may be tried before one names the last copy |
| 1aa0d10 | **Nearly.** Writers now reinstate parts of two versions on purpose (5b4b6616, 99822753). They still name the variables where an attempt may have replaced the added one, or it lies at another site |
| 60a6c5b | **Still an excuse**, as narrowed above. A change that needs every site is not charged for prompt refusals during outages |

## Changes since d38b8de

Four commits made a check weaker, each after a seed had failed. All four were undone or narrowed.

| Commit | Why it was weaker | Since |
| --- | --- | --- |
| 16cae8e5 | Any later outage excused the whole rest of a call. The old judge and the new were run on two records: a write of 110 s after an outage of 0.3 s, and a resend that waited 10 s for a marked third disk. Only the old one found them | aa4fec51 excuses only the outage's own time, and finds both. As strict |
| e95f6309 | It gave late uploads the very 20 s that row 6 names | 982d7ee0 allows one try at each gateway, and no pause. As strict |
| 1c5463f1 | It raised a limit of 120 s to as much as 230 s | Reverted by c76b2aa7, so seed 951300 is open again |
| 98a8a43a | A new excuse for corrections. The sites that one try needed excused every other try too | Reverted by a782ddfd, so seed 951013 is open again |

| Commits | Verdict |
| --- | --- |
| 2678f638's layout of machines | Weaker in coverage. To suit one planted bug, no run had two machines of two nodes any more. 69c91c8f draws both layouts |
| f82c284e | **One demand is gone, on purpose.** A test demanded that subscribers hear the next steps of an attempt while another site is silent. They now wait, which is how row 10 was restored |
| 95c370d9 | As strict. The fault destroys more, and a field is still excused only if none of its bytes is left |
| 8c599f00 | Stricter for a served resend. Its 12 s after a power cut begin once the disk is back, so they hide no delay by the disk |
| 0c731ab7 | As strict. The search for leaks is the same, for names that no answer holds by chance |
| 7bf2ab80 | As strict for a site of format 1, which no longer serves. Its test of a dying gateway no longer forced the moment of the kill, which 7f09fc15 does |
| 3dbf0bbc, a2c7d6b6, 5b4b6616, 99822753, db4ebe8c, ecd41029, 3f4e0f26, 7f09fc15, 6dbc08f7, dfcc5f85, d2e69fe7, efcfbc94 | Stricter |
| d35721c0, a930b084, dfb7a8fe, 063f0c3c, 7a862a05, 73546155, 0f02b7ab, 39d526ed | As strict. They follow the code. The simulator has its own stand-in for the new threads, so it does not run those |

## The rules of simulations, read cold again

The reader wrote the rules down from [the page](../docs/simulations.md) alone, and then tried about 30 calls on a local cluster of two sites. They covered attempts, `supersede`,
`replace`, withdrawing, reinstating, schedules, projects and a cut link. All came out as predicted.

Two rules could not be learnt from the page: how a schedule is inferred, and that withdrawn and expired steps between live ones are missing.
That a higher attempt hides even equal bytes had to be guessed. The page now says all three, in no more words.
