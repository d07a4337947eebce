# Creating a site and moving its catalog by order

## The problem

A gateway guessed what its operator meant. Blank nodes meant a new site, so [unmounted disks gave whole answers without their fields](bugs/817-site-without-its-folders-starts-empty.md).
Another store in the config meant a move, and seven bugs came of that: 102, 665, 709, 719, 818, 819 and 820.

## Creating

| Option | Verdict |
| --- | --- |
| Write an id into the config, and refuse a site that has an id and no data | Every existing config lacks the id, so the sites that have data would be the unprotected ones. Each new site would also need two deploys |
| Let other sites remember the site | No help to a lake of one site |
| **Refuse every site without data, unless a gateway holds an order to create it** | Chosen. It needs nothing in the config, and so protects old sites at once |

The order is an empty file in one gateway's folder, which that gateway removes before it first serves. A call would have done for real machines.
But a local cluster may start its processes one by one, with nobody waiting to make the call.

A new site counts as unreachable until it is created.

### Which sites may be created

An operator who created a site whose disks were only unmounted got an empty one, and short answers.

| Option | Verdict |
| --- | --- |
| Leave `created.SITE` beside the config | Kept, since it outlasts a stale config. But it is on one machine, and sites of the last release have none |
| Ask the other sites | Their summaries are in memory, and a lake of one site has nobody to ask. Their silence proves nothing, yet all sites of a new lake are silent. Not built |
| **Refuse every site that the config does not list as new** | Chosen. `federation init` lists a site that no earlier config had. `site create` takes it off in its machine's config, and the next deploy fetches that and passes it on |

`--data-lost-for-good` overrules the refusal. A config that was written by hand needs that, or the line `new site SITE: '1'`.
Between `site create` and the deploy that follows it in the manual, other machines still list the site as new. So the command [asks every gateway of the site](bugs/1807-site-created-twice.md).

## Moving

`federation init` refuses another store. `catalog move` asks every old gateway twice: first to give all nodes a checkpoint, and then to stop serving and claim the nodes for the new store.
The config records the move's revision, and only that lets an empty store take over.

- We first meant the operator to stop the gateways. But a rescue may need the catalog in their memory, and a refused connection does not prove that a gateway has stopped. So they stay up, and a silent one must be named.
- A catalog that is lost can check no token. So the order carries a key that is derived from the secret and the order itself.
- Our first draft had the old gateway take the successor's claim as its own, under which it could have logged entries. Only its heartbeats carry that claim.
- A store that already has the whole log may have another name, as when a lake's folders are copied. That is no move, and needs no order.
- A move may not add or remove nodes. That let us delete the rule that told new nodes from emptied ones, and the further node that each entry could need for it.

The cost is that a catalog which is lost just as two machines join, before the next checkpoint, needs those nodes taken out again, or a rescue.

## One serial number

We kept a revision for each site. With one number, a gateway that missed a new node at another site would answer 503, and gateways of the last release exchange the present structure during an upgrade.
`LakeConfig.serial` only orders the configs that `federation init` may start from. These options were weighed by reading, and only the chosen ones were built.

## Corner cases

These rare cases complete [Operating a federation](../docs/operations.md) in the manual. They describe the lake as it is now.

- A site that may be created appears as `new site SITE` among the `routes` in `lake.yaml`, until it has been created and deployed again.
- The entry `written at` among the `routes` lets an operator deploy changes from a `federation` folder that was restored from a backup.
- A node with several disks that was drained before format 6 must be drained again, for the drain to outlast a rename or a return, or to cover a new disk.
- If a name has left `hosts.yaml` and returns with an empty disk, that is a new node, and is not drained. If a drained disk gets a new name or mount point and another disk takes its old one, only the first is drained.
