# Disk identity

**Problem.** A volume was placed on the names of nodes, and a disk knew only its site's name. Three
ordinary slips showed what that costs, each on the first release with default settings:

| Slip | Then | Now |
| --- | --- | --- |
| Three nodes renamed | All 120 volume files deleted in 10 s, with a clean status | 120 stay, and nothing is copied |
| Six intact disks under each other's nodes | 6 of 20 streams lost | None |
| One disk from another lake whose site has the same name | 60 of 270 answers had its values | None. The disk is refused, and its files do not change |

Volume numbers and log indexes count from 1 everywhere, so nothing on a disk contradicted the catalog.

## What names a lake

| Option | Why not |
| --- | --- |
| A hash of the secret, which a node could check by itself at its start | The manual has operators replace the secret. It also passes a disk from a site's earlier life |
| An id in `lake.yaml` | The first release refuses unknown keys, so no rolling upgrade. A config copied to make a test lake would copy it |
| The catalog's generation | It changes at each rebuild |
| **A random id that each site's catalog draws, and disks copy** | Chosen. The price is that only a gateway can judge, so a node starts on any disk and does no background work until a heartbeat accepts it |

The label is the name of an empty file. The promise check flips bits in every file, and a flipped lake
would have refused a sound disk for good. A label that vanishes falls back on the contents.

A gateway that starts has read no catalog, and needs nodes before it may believe one. Until then the
lake of most disks counts. Once the log is read the two are compared, before it is trusted.

## What names a disk

Rewriting every volume from names to serials was the first plan. An `Open` that is proposed before
the rewrite and applied after it would name nothing, and old gateways could not follow. Instead a disk
keeps for life the name of the node that first served it, and one table maps serials to names. The
upgrade rewrites nothing, and status reads well: `orca-node-1` has the disk `orca-node-4`.

An empty disk does not inherit its predecessor's name, though that would save two records a volume.
An empty folder is most often a mount that failed. With a new name the old disk stays a holder until
its copies really exist elsewhere, and serves the moment that it is back.

A heartbeat alone leaves a gap: a node can restart on another disk between two of them. So every other
connection greets the node by its name and its disk's serial, and fails if the disk has changed. That
costs nothing for each call, and covers nodes that fetch from each other.

At first the gateway's link to a node was pointed at each new disk. The promise check then had a step
acknowledged on none of its disks: the upload chose three links, the disks were swapped, and its appends
followed the links. Only the adoption of strays saved it. A check in the upload would have left the same
trap for deletions and restores, so a link now stands for one disk, and another disk gets a new link.

## Disks without a label

Two things on a disk prove its lake: a generation in its journal, which is random, and the digest at an
address, which is written once. The first suffices on small sites. On large ones most journals hold
only a floor, so up to eight volumes are compared with the other nodes that have them. My first rule took equal fields
as proof, but a test lake is often fed the same files. So a disk with another journal has up to 512 compared, and
its log must be the shorter, as one from before a rebuild is. I first meant to
compare with the catalog, but it keeps no digests, and its byte counts are equal for simple packing.

Which of the site's disks it is follows from the volumes that it holds: the free name with the most
alike set, at half or more. A wrong guess is harmless, because of the [deletion rule](deletion-rule.md).

## What is left

The first two were narrowed later: see [a copied lake](bugs/125-disk-of-a-copied-lake.md) and [a disk without a label](bugs/101-foreign-disk-without-a-label.md).

- A whole lake that is copied keeps its id. The catalog's eras tell the two histories apart, not the label.
- An unlabelled foreign disk passes if it has no journal entries, no volume number beyond ours, and no
  address in common with any node that answers. With one copy of each field, only the first two can tell.
- A foreign disk without a label has its journal opened, which stamps it. Its records and fields do not change.
  A labelled one was opened too until the promise check compared its files, and now is not.
- Of two twins, the one under the node that the catalog recorded serves, even if it is the older.
  It is then mended like any disk that went back.
