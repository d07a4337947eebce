# A gateway that has left the config goes on serving by its old one

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The promise is that acknowledged fields stay readable, also through an operator's
slips, and that `lost` means that no sound copy is left. At a site with etcd on machines of its own,
three machines were replaced one at a time, as the manual says for one that is gone for good. Two
were later switched on again, with their units still enabled. Their gateway, which no config named
any more, joined the catalog. A running writer went back to it, and got a receipt for five steps
that lay only on the two removed nodes. The site's own gateway listed those as `lost`. With just one
machine back, after the site had grown, the old gateway called sound sealed fields `lost`. Under
load it also did upkeep beside the real one: copies kept going missing, and clean-ups said
`STOPPED`. Status never showed that gateway. If only the old nodes return, nothing happens. The
manual has no step for removing a gateway, and `deploy` stops none.

**Cause.** Nothing fences a removed gateway. `Siblings.keep_listed` in `catalog/log/siblings.py`
lets it list itself again, and the catalog does not say which config is the newer. `siblings_agree`
holds back only some upkeep, and only if a sibling of the old config still answers. `Gateways.leads`
makes it the janitor too.

**Fix.** `federation init` raises a site's revision when one of its processes leaves, and gateways record their revision in the catalog. One that finds a higher revision there answers 503, proposes nothing and does no upkeep. [The same rule](123-gateway-misses-new-site.md) covers a missed site.

**Cost.** A gateway that missed the removal of one of its site's processes serves nothing until the next deploy. A site records nothing until it has format 4, and a removal under an earlier release, or by hand, raises no revision.

**Tests.** `test_a_gateway_that_has_left_the_config_serves_nothing` in
`tests/operations/test_removed_gateway.py`. That was seen to fail with the fix taken out.
