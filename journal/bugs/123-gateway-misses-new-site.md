# A gateway that missed a new site answered without it

**Status.** Fixed.

**Found by.** A model testing the operator's manual.

**How it showed.** A machine was off while a site was added. Its gateway then called half a run whole, and withdrew a run at every site but the new one.

**Cause.** Only upkeep heeded a sibling's other fingerprint, and a fingerprint does not say which config is the later.

**Fix.** Heartbeats between gateways carry their config's sites and each site's revision, in both directions, so a gateway also hears from a site that it does not know. Each gateway notes the same in the catalog, for a sibling that starts while it is down. A gateway that learns of a higher revision for its site, or of a further site, rereads its file, and serves and changes nothing until that has caught up. Letting every difference count was rejected: adding a node would have stopped each gateway that the deploy had not yet reached. One revision for the whole lake, as a key of the config, was tried first: earlier releases refuse such a file, and a change at one site stopped any other that the deploy had missed.

**Cost.** Such a gateway serves nothing until the next deploy. A gateway that no other has ever reached since the change cannot know of it.

**Tests.** `test_a_gateway_that_missed_a_new_site_answers_nothing_without_it` and the test after it, in `tests/operations/test_out_of_step.py`.
