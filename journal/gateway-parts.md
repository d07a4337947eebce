# A gateway's parts, and their names

## The problem

Every part of a gateway was handed one `Site`, which held the catalog, the nodes, the other gateways, the config, two thread pools
and the table of calls. Some fifty files imported it, so no signature said what a part could touch. Tests faked it with
namespaces. Beside that, 75 type names were defined more than once, and "run", "piece" and "share" each meant several things.

## What replaced `Site`

| Option | Verdict |
| --- | --- |
| A `Protocol` for each part, naming what it uses of `Site` | Not built. It is as long as a signature, and the one object would remain. |
| Three or four smaller bags, by folder | Not built. Upkeep alone uses nearly everything. |
| Each part names its collaborators, and `assembly.py` wires them | Chosen. It cost 543 lines, nearly all signatures and imports. |

Counting each file's uses showed five things that were logic and not wiring. They became objects, which keeps most lists short:

| Object | Does |
| --- | --- |
| `Locator` | Joins a volume's disks with the nodes that have them |
| `Routes` | Calls a site through whichever gateway answers |
| `FieldReader` | Reads fields by address, for requests, writers and upkeep |
| `RunningRequests` | Waits until no request can read an older state |
| `open_storage` | Ties the catalog and the nodes to each other. A rescue needs only this |

The janitor still takes nine arguments and `Ingest` eleven, mostly to hand on. The catalog's `Replica` is now the most imported
class, in 44 files, which is true to the design. The HTTP routes know the whole gateway, and `tests/test_layers.py` keeps
others from doing so.

## Words

| Was | Is | Still called so |
| --- | --- | --- |
| share | site result | A fraction |
| piece | slice of a column; the client's fragment of a series | A range of cells in the byte index and the sealed form; part of an etcd value |
| run | extent in the catalog; segment of a region; group of inputs; progression of values | A model's run; consecutive rows in the sealed form |
| home | replica set | |
| patience | time limit | An option of `cubelake bench` |
| lane | lane | The review's "write shard" would give "shard" a second meaning, and `lane_step_bytes` is a released setting |

The renames were scripted. To show that nothing on the wire or on disk had changed, every struct's tag and encoded field names were
listed before and after. The one difference was in a struct that is never encoded.

The script went wrong twice, both times by a name that it changed everywhere. `Dating.run_starts` did mean model runs, and etcd's
`PIECES_A_CALL` did not mean slices. Neither changed behaviour, so no test noticed. Reading did.

## Named columns

Slices, extents and table entries stay int64 matrices with named columns, since the kernel and the wire take them so. What was still
numbered got names. Microseconds of CPU a call, as the range of three alternating runs on a busy machine:

| | Before | After |
| --- | --- | --- |
| `expand` of 10,880 fields, now to a `FieldList` | 31-50 | 31-33 |
| `gather` of the same | 60-80 | 66-71 |
| `Roster.seat`, now a named tuple | 0.2-0.4 | 0.4-0.6 |
| `Stream.moment` among hundreds of stretches, now without a call for each probe | 2.7-4.3 | 0.7 |

## The length of the code

The aim was for the servers not to grow. They had 11,981 lines in the release, and 24,216 before this work, which added about
700. There was little to delete. Vulture found no unused function. A search for repeated lines found signatures and imports, and
reading found three twins: asking several and leaving out the silent (seven times), counting the cells of ranges, and the look at
an idle connection. The growth is in what the servers now do: sealing, simulations across sites, projects and disks' identities.
