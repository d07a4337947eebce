# 414. Status, `settle` and listings can mislead

**Status:** partly fixed.

**Found by** a model reading the journal for what was left unfixed.

**How it showed.** Two of its leads were reproduced (O4, R7). `settle` said "Settled." while a node was paused, so a rolling restart could take down a second. And `token list` shows the tokens of a replaced secret as valid.
`ls` with a selector did not list a silent site's unrelated run in one try. These were not tried: status misses [a loss that no node reports](../status-of-lost-fields.md) until repair reaches it,
and calls fields lost whose old stripe still exists; a scrub may take twice its stated time; a third rescue passes 2³¹.

**Cause.** `settle` waited for 2 s of calm, and a node counts as up until `silence` has passed. The catalog does not record which secret signed a token.

**Fix.** `settle` now also waits until every node has answered a heartbeat since it began. The rest is open.

**Cost.** None.

**Tests.** `tests/operations/test_misleading_tools.py`. That of the token list is expected to fail.
