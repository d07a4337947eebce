# Four ways in which a site or its upkeep waits

**Status.** Fixed.

**Found by.** Models reviewing the code, and one run on 300 nodes.

**How it showed, its cause, and the fix.**

| Lead | Finding |
| --- | --- |
| Clean-up stops after two interrupted rebalancings | Fixed. Only the janitor that moved a shard knew that the old one was replaced, and another set it aside as surplus. The catalog now records the move |
| A site that restarts on full disks stays down, and its error advises emptying the nodes | The advice is fixed: it names the node's error, and says to make room. A journal that has given up its ballast and still cannot be written cannot take part in the log, so the site waits until then. It goes on by itself afterwards |
| Space is not freed while a gateway cannot reach the catalog | Refuted for 69555ef5. A request pins the latest entry that any sibling's heartbeat has named, so such a gateway holds back only the requests that it is still answering |
| A close can wait for ever | Open. Connections between processes are aborted, and those with TLS give up after 30 s. That leaves plain HTTP, which is for loopback alone: a client that stays connected and reads nothing keeps its socket, and what was written to it. A limit would put a layer of Python under every plain connection |

**Cost.** Disks are not evened out while a site is in an older format.

**Since then.** A node opens its journal without a write, so a site on full disks serves reads. Two things needed room: SQLite's file for sharing, and setting `auto_vacuum` again. The stand-in test showed only the first, and three full tmpfs disks showed the second.
A SQLite catalog keeps 1 MiB beside it, and gives up an eighth whenever it cannot open on a full disk. On a full tmpfs it had failed only after a clean stop, which deletes SQLite's side files. etcd cannot start without 64 MB for each of two members. So each member keeps 96 MB in reserve, and gives that up when it finds its disk full. With all three members on full tmpfs disks, a site then started four times in a row, after stops and kills, and took a step each time.
The kernel ends a client's connection that takes no bytes for `request_deadline` and 30 s, which needs no layer of Python.

**Tests.** `tests/catalog/stores/test_member_on_a_full_disk.py`, `test_any_janitor_frees_a_moved_shard_without_counting_it_as_a_clean_up` in `tests/gateway/sealing/test_spare_shards.py`, the last two of `tests/cluster/failures/test_restores.py`, the last of `tests/catalog/test_replica.py`, and `test_a_close_without_tls_gives_up_on_a_peer_that_reads_nothing` in `tests/transport/test_encrypted.py`.
