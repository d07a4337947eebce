# 414. Status, `settle` and listings can mislead

**Status:** fixed as far as it was reproduced.

**Found by** a model reading the journal for what was left unfixed.

**How it showed.** Two of its leads were reproduced (O4, R7). `settle` said "Settled." while a node was paused, so a rolling restart could take down a second. And `token list` shows the tokens of a replaced secret as valid.
`ls` with a selector did not list a silent site's unrelated run in one try. By reading, status missed [a loss that no node reports](../status-of-lost-fields.md) until repair reached it.
These were not tried: status calls fields lost whose old stripe still exists; a scrub may take twice its stated time; a third rescue passes 2³¹.

**Cause.** `settle` waited for 2 s of calm, and a node counts as up until `silence` has passed. Nothing recorded which secret signed a token. Files that vanish while a node is stopped are damage to no node.

**Fix.** `settle` now also waits until every node has answered a heartbeat since it began. A token's id ends in six digits that its secret gives, so the list leaves out those of another secret, with no new record. It cannot tell for tokens of earlier releases. A volume that the inventories of too many disks lack is counted at once, as one with reported damage is. The other leads were not reproduced.

**Cost.** Ids have 22 digits instead of 16.

**Tests.** `tests/operations/test_misleading_tools.py` and `tests/gateway/test_loss_survey.py`.
