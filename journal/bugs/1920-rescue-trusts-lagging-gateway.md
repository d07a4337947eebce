# A rescue trusts a gateway that had fallen behind

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** One machine of three hung. The others acknowledged an `extend` and three steps, and were lost. After `catalog move`, the rescue said that nothing was lost, and the surviving steps expired: 0 of 6 were left.

**Cause.** The rescue asked only the gateways of today's config, and the one that gave the acknowledgements had left it.

**Fix.** Every gateway that the rescued catalog lists must remember it too. The report also names mirrors among what may be lost.
The config's revision would also tell of a gateway that was added during the hang, which no surviving catalog lists. But every `catalog move` raises it, so no rescue after a move would be whole. So `federation init` notes the revision with which a gateway last left, and the rescued catalog must have heard of that one.

**Cost.** A rescue ends the site's streams if a gateway has left the config since the loss.

**Tests.** `test_a_gateway_that_left_the_config_may_have_acknowledged_more` in `tests/cluster/failures/test_rescue.py`.
