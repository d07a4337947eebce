# A deploy from a restored folder moves ports, and stops a sound site

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The manual says that `deploy` keeps the ports, and to deploy once after restoring `federation` from a backup. After a backup, a site was added with one gateway, and later got a gateway on its other two machines. The backup was restored, and the same `hosts.yaml` deployed. Six running processes got other ports in the config, and the site served nothing, also after another deploy. Its error said to start the two sound nodes on empty folders if they are lost. Restarting all its processes brought it back, with two gateways at new URLs, and one member of etcd unable to join. With a current backup nothing changed.

**Cause.** Ports are handed out in the order in which processes arrive, and only the folder's `lake.yaml` records them. `_Planner` in `security/federation/layout.py` gives those that the backup lacks the first free ports, gateways first. The gateways reload, and look for nodes and members where none listens. By reading, the folder of a renamed node and a catalog that was left to be chosen are forgotten in the same way. The fix for [a restored folder](641-restored-operator-folder-stops-site.md) covered only the revisions.

**Fix.** On each machine, the first gateway, node and member have ports of their own, whenever they arrive. Running processes keep theirs.

A folder from an old backup still cannot know the order of further processes of one role, ports that an earlier release gave out since, or a renamed node's folder. Only the machines' `lake.yaml` has those.

**Cost.** A new machine with no gateway leaves its first two ports unused, and its node listens on 7402.

**Since then.** The manual's `deploy` fetches `lake.yaml` from the gateways' machines, and `federation init` starts from the latest. That needs one gateway's machine which the backup knows.

**Tests.** The tests of a restored folder in `tests/security/test_redeploying.py`.
