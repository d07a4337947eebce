# 2400. Histories and a record that were not traced

**Status.** Open.

**Found by.** A model fixing subscriptions, and a model testing the core.

**How it showed.** Five of 110 histories with `--wide` disagree with the reference model: the seeds 15, 45, 102, 129 and 138. In the last, half of a step expires. A record on etcd, in which maintenances were ended with `--stopped` while sites were killed, broke its judge's rules 58 times. Fields stayed withdrawn after `reinstate`, partial answers had replaced versions or half a step, and one field was announced twice.

**Cause.** Not known. The record's judge knew only some of format 6's rules, so it may be wrong.

**Fix.** None has been tried.

**Cost.** None so far.

**Tests.** None. `python -m checks.histories --wide --seeds 138:139` plays the worst history.
