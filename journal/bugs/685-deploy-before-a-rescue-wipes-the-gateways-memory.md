# A deploy before a rescue makes the gateways forget the catalog

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The manual says to leave the gateways running for a rescue, and that nothing is then lost and no stream ends. Two machines with a node and a catalog member each were lost for good, while the third node had missed an `extend` and a withdrawal. Both gateways had them in memory. To start members on empty folders, as the third step says, `catalog` was changed to three other machines and deployed. The gateways restarted by themselves. The rescue then lost both changes and ended the stream, and the withdrawn step was served again. The last release kept its gateways running, and lost nothing. So does this one if a member first starts at an old address, but only because its gateways then refuse `reload`.

**Cause.** Since the fix for [two catalogs](102-two-catalogs.md), `Gateway.reload` starts the process again when the config names another store. It does not look whether the nodes could rebuild the catalog. A gateway whose store is silent still counts as ready, and so takes the order.

**Fix.** A gateway that reads such a config answers 503, and starts again only once the nodes could rebuild all that it holds, or the new store has it, as after a rescue. It takes up the config's nodes and sign-in meanwhile, but not its revision, which would let it claim the nodes for the old store.

**Cost.** A move first asks the nodes once more. A restart by hand still loses what only the gateway held.

**Tests.** `test_a_gateway_keeps_the_catalog_for_a_rescue_into_another_store` in `tests/cluster/failures/test_after_a_rescue.py`.
