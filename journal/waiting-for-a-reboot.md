# Waiting for a reboot

## The problem

`repair_after` was 30 s, so every reboot began to rebuild a node, which at full size is 145 TB. Ceph waits 600 s, and HDFS 630.

Raising it alone would have done harm, since five other things hung on it: sealing on a site with no spare domain, the closing of a dead
gateway's volumes, resealing a stripe that repair cannot mend, the wait for a node whose disk is unknown, and belief in a catalog.
`cubelake seal` gives up after 60 s without progress, so it would have failed whenever a node was down.

## The rule

| Silent for | What happens |
| --- | --- |
| 5 s | Data that has lost two disks, or can lose no more, is repaired |
| 30 s | The first four of those things go on without the node, as they always did. None of them rebuilds it |
| 600 s | The node is rebuilt |

We considered repairing at once whatever has a margin of one. But that is every stripe of a 4+2 code as soon as one node is down, so a
reboot would again rebuild the node. Counting two lost disks catches 10+3 at a margin of one, and leaves a single reboot alone.
A site of two copies has no margin with one node down, and so does rebuild during a reboot. We chose safety there.

The 5 s are for processes that restart together. A killed process counts as down at once, and would otherwise start copies that are never needed.
