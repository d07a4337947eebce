# Waiting for a silent node, and retiring it

Retiring has been replaced by [naming the log's holders](log-holders.md). The rule for waiting stands, and now counts only those.

## The problem

Three faults had one root, which is that belief in a catalog counted processes and guessed at the rest.

| Fault | Cause |
| --- | --- |
| After a snapshot was rolled back, ten acknowledged steps were `absent`, and their sequences were used again | A snapshot keeps inodes and change times, so the journal did not look like a copy. The site waited `repair_after` for the silent node, and went on |
| One machine of three lost its three disks and the embedded catalog, and the site needed a rescue | An entry needed any two nodes, so three blank ones might have had the only copies |
| Two nodes of eight died, repair ended, and a restart of the gateways stopped the site for good | Any two silent nodes might have had the only copies, however long they had been dead |

The first wants more waiting, and the others less.

## The rule

An entry needs two nodes in two failure domains, if the site has two. One machine can then hide nothing by being silent or blank,
however many nodes it has. The price is that a site of two machines takes no changes while one is down. It did before, by keeping every copy on the other.

A node vouches for the log only if a gateway has told it the index since it started. No sign on the disk counts any more as proof that it is current.
The site waits without limit if the nodes that cannot vouch are enough for a quorum and one of them is silent.

### With etcd

At first a site with etcd waited only 30 s, or not at all if half its domains vouched, because one machine's snapshot cannot set etcd back. But operators restore several
machines at once. The promise check's seed 3103 did so, and lost acknowledged steps. Now the rule above holds for both stores, and no time ends the wait.

That alone would stop a site of three machines with one dead, whenever its only gateway restarts together with a node. But etcd can vouch for itself.
An old directory gets a vote only when the supervisors halt all three members and compare logs. So a gateway that believes the catalog confirms each voter,
the supervisor keeps that in memory until its etcd stops, and one confirmed member ends all doubt.

| Sign that etcd has kept running | Verdict |
| --- | --- |
| Raft's term, stored in a key | It also changes when the leader's machine is lost, which is the case to be served. A restored cluster can reach the same term again |
| Members' ids | The two that resume keep theirs |
| **A flag in the supervisors' memory** | Chosen. It costs each gateway three small calls a second |

A gateway that outlives the restore had the same hole: if it was paused while its sibling acknowledged steps, it wrote over them. So a running gateway doubts again
when it finds no voter confirmed, or has heard from no supervisor for 5 s. That timer only adds doubt. It assumes that a restore takes longer than the second between two calls.
It first asks the nodes anew, since their last heartbeats may be from before the restore.

The price: after a power cut of the whole site which a node does not survive, the site waits for an operator, whatever its size. Nothing tells that from a restore.

## Not waiting for the dead

| Option | Verdict |
| --- | --- |
| Do not wait for a node on which the catalog places no volume | Unsound. The log's replicas take turns over all nodes, whatever they hold, and the catalog that says so is the one in doubt |
| Suspect only the nodes on the embedded catalog's machine | It spares a site whose gateway has a machine of its own, but a local cluster cannot say which node that is, and a whole site may be restored at once |
| Keep the log on a fixed set of three or five nodes | It would also replace much of etcd's supervisor, but every change of the set needs the same argument as below, and all of it at once |
| **Record in the log which nodes are retired from it** | Chosen |

The argument needs only the first missing entry. It was written under the list that the doubted catalog itself ends with. So if the nodes on that list
rule it out, no later entry exists either. The same holds for a state that was replayed from the nodes, so a rebuild needs no dead node either.

Taking a node back is an entry too, and needs a quorum of the others. Our first thought was to retire every dead node. A site of three would then be left
with two, and if one of those died just as the third returned, two live nodes could not commit. So a node is retired only while three are left, in three
domains if the site has them. A site of three machines with an embedded catalog therefore still waits if a node restarts with the gateway while one machine is dead, which is why new sites of that size get etcd.

Two cases would have broken the argument, and each has a test:

- The store's last entry is decided but not marked as committed, and it takes a node back. So the doubt is weighed again after that entry is finished.
- The list holds names, and disks can change places. If any node answers with a disk that was enrolled elsewhere, the list is ignored.

## What is left

A virtual machine that is restored with its memory never starts again, so its gateway has no occasion to doubt.
A site that has not yet moved to format 3 cannot retire nodes, and it cannot move while one is down.
