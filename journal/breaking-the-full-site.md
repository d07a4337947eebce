# Breaking the full site

Someone who wrote none of it tried to break the new storage side on real processes: [nodes with several disks](many-disks.md), [the log's holders](log-holders.md), [the sequencer](one-sequencer.md),
[sealing in memory](sealing-in-memory.md), appends in one call, and [placement and repair](shard-placement.md).

No record shows a lost, doubled or wrong field. Eight bugs were found and fixed. One of them could give a stale answer, and was found only by reading. A ninth, in which a gateway died, is open.

## The promises

| Promise | How it was judged |
| --- | --- |
| An acknowledged step stays, through the loss of two disks or one machine | Every run is downloaded at the end, and compared by digest with what was acknowledged |
| Values are exact | Points are compared with ecCodes, throughout and at the end |
| A request sees whole steps, and all that were acknowledged before it began | Readers ask any gateway while the writers write |
| A subscriber gets each step once and in order | Every run's events are read from the start, at the end |
| No change takes effect twice, or gets another's outcome | Each receipt has the step's own sequence. Pairs of rivals send other bytes for one key through two gateways: one must win, the other must get `Conflict`, and the winner's bytes must be served |
| Nothing is silently left out | An answer that is not refused must have every step due |
| A disk that hangs, fails or fills affects only itself, and is replaced without a restart | Its neighbours stay up in status, and every writer goes on |
| Joining nodes loses and copies nothing | The site settles, and its counters show no repair |
| After a power cut the site needs only its store and the holders, and a lost store is rebuilt from those | Every writer goes on while the other machines stay dead |
| It does not go on without a holder that may know more | All else is set back to a snapshot, and the site must refuse |
| A holder that is silent, drained or no longer named is replaced | Status |
| Repair restores every copy and shard | Status, and then a last reading with two more machines dead |

The scripts were written for this trial, on the promise check's rig, and are not in the repository. They record every call, and a judge reads only the record. It caught each of four faults that were put into a record by hand.
Nearly everything ran on five cores of a machine whose load was 70 to 120, with the promise check's short timers. So nothing here is a measure of speed.

## What ran

| Trial | Catalog, commit | Faults | Steps | Answers | Verdict |
| --- | --- | --- | --- | --- | --- |
| 30 writers and 4 pairs of rivals on four gateways. Mostly the sequencer is killed, paused or cut off from gateways, nodes or store. It is also paused while the gateways that sent to it restart | etcd, 6c15d45c | 15 | 7,348 | 1,543 | Kept |
| | SQLite, 8b1614e9 with later work and fixes | 15 | 8,082 | 1,560 | Kept |
| | etcd, d578315c | 26 | 12,346 | 2,410 | Kept |
| Power cuts of 7 nodes of 2 disks: machines or disks stay dead, the store is lost or old, holders have been replaced, hung, emptied or swapped | SQLite, 9740689d | 11 | 826 | 618 | Kept |
| | etcd, 8b1614e9 | 11 | 890 | 624 | Kept |
| All goes back to a snapshot but one holder's disk, which is out, hung or failing in a node that runs | Both, the fixes of 9d0c4cd3 before they landed | 6 | 288 | 345 | It waited each time |
| Each disk is its own file system, and is filled, unmounted, moved, hung or replaced under its node | SQLite, 9740689d | 9 | 1,685 | 1,869 | Kept. Bug 1096 |
| | etcd, d578315c | 9 | 1,725 | 2,015 | Kept, but see the false alarm |
| Eight nodes are joined into four: while the site is stopped | SQLite, 9740689d | 2 | 265 | 185 | Kept |
| One machine at a time | etcd, 8b1614e9 | 5 | 361 | 248 | Kept |
| All at once | SQLite, 8b1614e9 | 2 | 1,548 | 1,054 | Never settled: bug 1093 |
| Of 7 nodes of 3 disks, one dies and the janitor is killed. Then the two fullest disks go, three times, and a node is drained | SQLite, as for the snapshots | 6 | 633 | 921 | Kept. Bug 1091. Its last fault struck machines that were already empty |
| | etcd, 6fa7d164 | 6 | 739 | 935 | Kept |
| The config names other holders. The store and the old holders' records are then destroyed | SQLite, 6fa7d164 | 6 | | | Asked for a rescue: bug 1092 |
| | Both, with that fixed | 16 | 370 | 432 | Kept |
| Fields of 8 MB are sealed and merged in 1 GiB, while the sealing disk hangs, fails or is pulled, or its node dies. All are read back with two disks out | SQLite, 8b1614e9 twice and d578315c | 11 | 92 large | | Exact. No node was seen above 770 MB |
| 238e1e2e is upgraded under load in a random order. It then loses power, its store and two machines | Both, d578315c | 25 | 1,203 | 707 | Kept |

In the two later trials of the sequencer, the site as a whole never went more than 1.3 s without saving a step, or 4 s when two members of etcd were killed too.

The promise check, with three sites:

| Commit | Options | Faults | Calls | Steps | Verdict |
| --- | --- | --- | --- | --- | --- |
| 6c15d45c | `--seed 1091 --disks 3 --nodes 3 --seconds 240 --analysts 4 --isolate --timers short` | 49 | 14,435 | 5,225 | **Failed on progress:** bug 1094. One site's faults also stopped early, since `nft` was not installed. Its logs showed bug 1095 |
| 6fa7d164 | `--seed 1092 --catalog embedded --disks 2 --seconds 200 --analysts 3 --isolate --timers short --setting volume_bytes=65536`, and 17 kinds of fault of disks, nodes and the catalog | 32 | 10,726 | 3,042 | Kept |
| 65174663 | `--seed 1093 --disks 3 --seconds 150 --analysts 4 --tls --timers short` | 36 | 6,053 | 1,925 | Kept |
| 65174663 | `--seed 1094 --catalog embedded --disks 3 --seconds 150 --analysts 4 --timers default-brakes` | 34 | 10,643 | 3,793 | **Failed on progress:** a gateway died, which is [bug 1098](bugs/1098-gateway-dies-as-its-catalog-is-replaced.md). It was not run again |

## Finds

| Bug | In 238e1e2e | Harm |
| --- | --- | --- |
| [1090](bugs/1090-catalog-goes-back-to-a-checkpoint.md) | Yes | A read could miss an acknowledged step for a moment |
| [1091](bugs/1091-drained-holder-keeps-the-log.md) | No | A drained disk went on holding the log |
| [1092](bugs/1092-settled-before-holders-have-a-checkpoint.md) | No | A site looked settled while it still needed its old holders |
| [1093](bugs/1093-failing-job-after-joining-nodes.md) | No | A failing job stayed in status after nodes were joined |
| [1094](bugs/1094-late-gateways-drive-reads-to-another-site.md) | Yes | A site's own clients were told that it was unreachable |
| [1095](bugs/1095-losses-of-a-waiting-part.md) | Yes | The survey of losses failed |
| [1096](bugs/1096-log-names-the-anchor.md) | No | The log named a path that nobody could find |
| [1097](bugs/1097-refused-append-and-kept-health.md) | No | 503 in place of 507 |

Three of these passed every judge, and showed only to someone who read the logs and the status. Two came from keeping a result until its grounds change, where the grounds changed in place.

## A false alarm

Once, a hung disk stopped its whole node for 13 s. That disk was a tmpfs, which a node reads on its event loop since it cannot hang, and the rig's preloaded library hung that read.
Brief hangs stopped the loop 26 times in 61 on tmpfs, and never in 91 on a real file system. No deployed node starts on tmpfs.
But `--isolate` puts the promise check's disks there, so together with `--disks`, its fault `hung-disk` can fail a sound lake. The last two runs therefore went without `--isolate`.

## Left as it is

- The scrub of a failing disk logs a traceback when it cannot write a table again.
- A step that is in flight to a disk that fails gets 503, and has to be sent again. The Python client does that.
- A holder whose disk is full stays a holder, and lives on its ballast. The trials were too short to use that up.
- On a young site of flash with six runs, each machine's new shards went mostly to one of its two disks. In the 150 s after all its nodes were joined, repair moved 38 MB, probably to level them. The two shorter trials of joining moved nothing.

## Not tried

Real loss of unsynced writes, since a killed process loses none. Hard disks, and so the pace of repair. Open steps were served from memory only by chance. The pace of sealing, which these small jobs hardly meet. Fields of 100 MB, more than four disks on a node, and racks as domains.
