# 2400. Five histories and a record that disagreed

**Status.** Closed. Each case has a page of its own, or is no bug of the lake. Of those, 2700 is open.

**Found by.** A model fixing subscriptions, and a model testing the core.

**How it showed.** Five of 110 histories with `--wide` disagreed with the reference model. A record on etcd, in which maintenances were ended with `--stopped` while sites were killed, broke its judge's rules 58 times.

**Cause.** There were several.

| Case | What it was |
| --- | --- |
| Seeds 15 and 102 | Bug [1884](1884-a-saved-step-under-another-name.md), which is fixed |
| Seed 138 | Bug [2653](2653-a-step-under-two-names-expires-by-halves.md) |
| Seed 45 | The error of bug [1883](1883-a-new-view-is-refused-in-maintenance.md), which is fixed |
| Seed 129 | Bug [2700](2700-a-closed-site-must-confirm-a-correction.md), which is open |
| 30 verdicts, among them the fields that stayed withdrawn | The judge's mistake. A correction keeps its key's attempt, so `reinstate` may leave it as `mixed`, and its receipt says so |
| 27 answers with a replaced version or half a step | [Documented](../../docs/maintenance.md#ending-it): a site whose maintenance ended with `--stopped` serves what it knew until the stopped site returns |
| 1 field that was announced twice | It fits bug [2001](2001-withdrawal-of-resent-step-never-told.md), which is fixed |

A tester sorted the record's verdicts. It changed the judge after reading them, and nobody has reviewed that change. Of the 27, it read the histories or verdicts of three steps, whose answers were marked partial. The record has not been made again.

**Fix.** See those pages.

**Cost.** None.

**Tests.** Those pages name them.
