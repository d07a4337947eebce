# A site ran on two catalogs after a deploy

**Status.** Fixed. A lake whose nodes were already left with a gap in the log still needs `cubelake rescue`.

**Found by.** A model testing the operator's manual.

**How it showed.** A SQLite site was given etcd members and a second gateway. The old gateway kept the file, the new one used etcd, and each rebuilt its store from the nodes in turn. Acknowledged steps were absent, some fields were lost, and a gateway that had refused all its nodes went on answering.

**Cause.** `reload` took up everything but the store. Nodes compared entries only within one generation, so they took both stores' entries for one index. Nothing tied a read to the nodes.

**Fix.** Five rules.

- Heartbeats carry a claim: a term, and the name of a store. A node keeps the highest, and refuses entries under a lower one. A store that takes over counts only nodes that hold its claim, so it reads the log after the old store can add no more.
- A gateway answers only within `silence` and two heartbeats of a node's answer. Nodes make a new store wait for that time and 4 s more, so the old store's last read comes before the new one's first receipt.
- A gateway whose config names another store starts again in the same process. `federation init` raises the site's revision when a store moves, and a lower revision never takes the nodes back. Between equal revisions, as after an edit by hand, the gateway that started later wins, and the other does not retaliate.
- A catalog moves from SQLite only while every node answers, unless it has been rescued. Otherwise the old gateway could be cut off together with the silent node, and go on answering. A gateway that hears only new nodes makes no claim.
- `federation init` refuses a change of `data` that would start a node on an empty folder.

Refusing the move in `federation init` was the first idea. It would not have covered a gateway that was off during the deploy, or an old unit that was left running. A claim for each generation was also weighed: two gateways that rebuild one store at once would then fence each other's result.

**Cost.** A move pauses the site for about 15 s, and one from SQLite until each silent node is back or replaced. A gateway that hears none of its nodes now answers 503, where it used to list what they hold. Each read looks at the nodes' last heartbeats once more. Gateways of an earlier release make no claim, so a catalog must not move during an upgrade.

**What cannot be fixed.** A stale gateway that is cut off together with a node that the operator has taken out of the config can still answer from its old catalog, though it can acknowledge nothing. It sees just what it would if the other nodes had died, and then it must serve what that node holds. So the manual and the refusal both say to make sure that the old gateway has stopped. And where an earlier release gave one index to two acknowledged entries, no order of the log keeps both, so an operator has to choose by a rescue.

**Since then.** Only `catalog move` lets an empty store take over, and every old gateway must confirm that it has stopped serving, or be named as stopped. That ends the case above. The claims stay, and the other rules for moves are gone. See [Creating and moving by order](../creating-and-moving.md).

**Tests.** `tests/operations/test_moving_a_catalog.py`. Also `tests/node/test_claims.py`.
