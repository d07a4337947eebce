# Review of the design

The code's parts were written side by side. So a separate reading followed a request and a step
through it, drew the graph of imports, and searched for twins and dead code: with a detector of
repeated lines, vulture, a list of defaulted parameters that no call passes, and by reading.
`frontends` and the tools were searched but not read through. `geometry`, `grib`, `query`,
`reductions` and the C had [a reading of their own](#reading-the-parts-that-compute) later.

A step passes through each folder once. A request visits `query` three times (parsing, matching and
judging) and `gateway/reading` twice (at the entry and at each site), as the design requires.
Repeated lines and dead code were rare. The twins were short, and differed in spelling.

## Changed

| Found | Now |
| --- | --- |
| `gateway` and `frontends` imported each other, the only cycle between folders. | `cli/operating/serve.py` joins them. `tests/test_layers.py` reads the order from [the architecture page](../docs/architecture.md#folders). |
| `shares.py` held the calls, the snapshots, and one method that chose reads, priced them, special-cased reductions and packed batches. | `calls.py`, `shares.py` and `batches.py`. A reduction turns one `GridRead` into another, and the costs have names. Old and new gave equal reads, costs and batches on 3,000 random plans. |
| Four ways to write a draft and rename it. | `files.write_whole`. |
| Array types were defined all over (`Ints` and `Integers`; `Flags`, `Bools` and `Mask`), and runs were expanded in three ways. The client imported `geometry` for a type. | `model/arrays.py`. `Moment` and `Buffer` have one definition each. |
| `sharing.py` beside `shares.py`; a second `describe` on the write path; `fields[3]`. | `admission.py`, `key_of`, `rows`. |
| Gateways' URLs were listed in three places, and a table's title was never passed. | `LakeConfig.urls`; no title. |
| An answer listed sites in the order of their replies, so a message varied and a test failed by chance. | The order of the request, or of the config, unless a share restarts. |
| The formats page described an older checkpoint, and said that every unknown version is refused. | It says what each format does. |

## Left

`Site`, the table of calls, the shared names and `render.py` have since been [dealt with](gateway-parts.md).

- **A catalog in etcd under another version's prefix looks empty, and is not refused.** Nodes'
  copies of the log carry a version too, but the next format should look for older prefixes.
- Pieces, runs and table rows are int64 matrices with named columns, and widths appear as bare 5s
  and 6s. Record types would read better, but these are stored formats on the hottest path.
- `Shares`, `Subscriptions` and others register their calls in `site.handlers` as they are made, so
  no one place lists what a gateway answers, as `Node.handlers` does for a node.
- `Site` is passed whole to every part of a gateway, which hides what each needs.
- `Append` is both a node's call and a catalog record, and `Volume` both a node's files and a
  catalog row. `upload.py` and `commit.py` each see only one `Append`.
- `grib` imports `query` for the spelling of keys, which could live in `model`.
- About ten loops wait for a condition until a deadline. Each ends differently (raising, killing,
  or going on), so a shared helper would need a callback for each.
- `bench/figures/render.py` lays out tables and sizes by hand, where `rich` would do. Changing it would
  change the benchmark's output.
- `catalog/supervisor/raft_log.py` decodes protocol buffers in 20 lines. A library would bring
  etcd's schemas and generated code for a handful of fields.
- `client/resources/files.py` and the series copy keep their own drafts. They stream large files or folders.

## Reading the parts that compute

Each suspicion was tried on generated input, with ecCodes or brute force as the referee. The real
samples showed none of these faults, and all 63 kept their keys, coordinates and weights.

| Fault | How it showed | Now |
| --- | --- | --- |
| GRIB1 states no size for a reduced Gaussian sub-area, and ecCodes takes it from the data. We gave ecCodes a header without data, so areas cut by older software got another size, and **values slid to other cells**. | 206 of 300 random sub-areas | The header that ecCodes sees, and the cache's signature, carry the count. |
| Whole Gaussian circles began at the header's longitude. They keep a cell on Greenwich, so rows of odd length were off by half a cell from -180°. | Up to 1.1° on N32 | All of 200 agree with ecCodes. |
| Rows that count only a sub-area's cells were spread around the globe. | 60 of 60; ecCodes misplaces them too | Spread between the header's longitudes. |
| Latitudes that contradict the scanning mode turned the map upside down. An unknown HEALPix order passed for ring. | ecCodes refuses both | Stored under their own `gridspec`; extraction is refused. |
| An area missed the repeated columns of a grid wider than 360°. | 20 of 60 grids, against distances | Found. |
| A GRIB1 header with too short a row scrambled its values. A point could take a cell off the earth. | Mutated headers | Refused; skipped. |
| A mean over successive runs (`typeOfTimeIncrement` 1) was taken to end at its step, so **January counted as December**. | Reading `times.py` beside `periods.py` | Marked in `step_type`. A new key would have split stored series in two. |
| Each grid of a series had its own cadence, so two days passed for a whole month. | The promise check | Shared, unless grids hold the same time. |
| `class=to`, a real MARS class, was not a valid request. | Asking for each mutated header's own key | A lone `to` is a value. |

Nothing was found in these:

- The C under AddressSanitizer and UBSan: 126,000 mutated messages, 210,000 indexes (some with a
  matching seal), 52,500 segments and 680,000 tiles. It trusts what passes a checksum.
- The header cache against no cache: 18,200 fields of random class, stream, type and time.
- 2,200 mutated headers of real files, for the kernel's values against ecCodes'. The only differences
  were in length, where GRIB1's padding is misstated, or where ecCodes decodes nothing.
- Regular, rotated and projected grids in random places, and the exact sums (read only).

### Sub-areas, a second time

That reading left 1 in 100 older sub-areas differing from ecCodes. A second generator also let areas
cross Greenwich, and 216 of its 429 older ones differed. There ecCodes drops a cell from some rows and
leaves the last at 0°, 0°. It also puts about 60% of those that start at the second row one row north,
by how the header rounds a latitude. Neither reading can be proved, so both cases are refused.

| Option | Outcome |
| --- | --- |
| Compare each new sub-area with ecCodes at ingest | Kept. Of 1,000 fresh areas, 700 agree, 300 are refused and none differs. All 379 cut by today's rule agree. It took 1.3 s and 670 MB for 6.4M cells, and 6.4 s and 2.5 GB for 25.6M, hence the limit. |
| A rule for Greenwich, from the stored description | Kept too, as it reaches what is stored already. |
| The verdict beside the name, so that replays stay replays | Failed in the upgrade trial: the catalog keeps a name's first description, so a disputed field passed under an older one. |
| Compare every kind of grid | Not built. The others have one reading, in which the generator found nothing, and [ecCodes errs](geometry.md#corner-cases) on several. |

Twenty-one kinds of field were then stored by 304b76e and opened by the new code. All were listed and
downloaded whole. Seven become twins when sent again, which the changelog had not said. An older GRIB1
sub-area, a contradictory scanning mode and a wide sub-area's own rows were described exactly as sound
grids are, so the stored ones cannot be told. Nor can a daily mean over runs be told from one that
starts at step -24.

### Speed

Judging ran Python for each variable. `query/plain.py` now passes an ordinary whole answer on columns
of key values. It can only say yes, so explanations have one source, and a test holds it to the full
hearing. The gateway judges over 500 series on a thread. Ranges of three alternating runs on a busy
machine:

| | Before | After |
| --- | --- | --- |
| Parse and judge a point; a profile of 10 levels | 0.25-0.27; 0.34-0.35 ms | 0.12-0.19; 0.14-0.22 ms |
| Judge 8,000 series, whole | 105-129 ms | 20-31 ms |
| The same with a gap | 190-300 ms | 200-350 ms |
| Longest wait for a health check during 5,000 series: whole; with a gap | 100-123; 146-183 ms | 14-16; 17-18 ms |
| A site lacks one asked parameter of its 3,000; eight (one run) | 12; 150 ms | 0.02; 0.04 ms |

The last row was paid by good requests too, whenever another site had the value: each site compared
it with every stored value, to suggest a spelling. It now sends the neighbours in two sorted lists.

A wrong guess: that a small request's fixed cost lay here. Parsing, geometry and judging were about
17% of the gateway's samples for a point, and are 13%. Finding the cell takes 0.04 ms, and was left.
From the client, in six alternating runs at a load near 50, a point showed no gain: 4.2-7.5 ms before,
4.9-7.2 after. One over 5,000 variables went from 460-612 ms to 431-577 (medians 577 and 462).

### Left

- A gateway's first ingest waits 1.2-1.3 s for its ecCodes process (three runs on a busy machine): 0.5 s
  of imports, 0.3 s to load ecCodes and 0.4 s for its parameter tables. The process takes 130 MB. A writer
  whose gateway dies moves to another, which cannot foresee that, so only a process kept ready at every
  gateway would hide the wait. That cost was judged too high for gateways that never ingest.
- GRIB fields whose `expver` differs only in case share a key, since stored keys must not change.
- Listing 8,000 series, or judging them with gaps, still runs Python for each, off the event loop.

## Reading the changes since the first release

Large bodies on threads, recycled buffers, direct writes, upkeep by change and homes were written at
once, and then read together. No lost or wrong field was found on a server.

| Fault | How it showed | Now |
| --- | --- | --- |
| `weakref.finalize` also runs at exit, so buffers in use were recycled. A writer that saves from its own exit handler could have **one held field overwritten by the next**. | A program of ten lines | A buffer comes back only with its last view. |
| A closed volume with a part of a step counted as settled. If the part was abandoned just before the janitor changed, nothing showed it: **the space stayed taken** until a node restarted. | A test that stops the janitor there | Such a volume stays unsettled on its nodes. |
| Files that vanished under a running node came back as an empty volume, **a copy short with nothing to show it**. Only a restart, or the sweep that a new janitor used to make, found them. | A test that deletes them | Opening the volume, as each scrub does, reports it as damaged. |

| Tried | Result |
| --- | --- |
| A rolling restart from the first release: two sites of two gateways, four nodes and etcd, under TLS. Once nodes first and once gateways first, with old and new clients writing fields of nside 32, 256 and 1024. | 980 steps, each read back with all before it, and again with two nodes of four killed. No failed call or wrong value. |
| Six threads mixing direct and cached appends and punching holes in one volume, beside two that read ahead. | 1,708 appends on ext4 and 3,477 on tmpfs, all intact, and again on reopening. |
| A node paused under large fields, three times; a gateway stopped while all nodes are paused. | Saved elsewhere 0.3-0.6 s after `silence`, with level threads and descriptors. The gateway left in 1.1 s. |
| Planning 8,000 forecast series, which one benchmark had at 46 ms against 28. | Not reproduced. The two planners in turns in one process, with 1,000 runs: 51 ms old, 54 new. Whole releases, three times each, with 10 runs: 35-36 against 34-37. |

Found by reading, and left. The first two cost only space, which the next expiry in that volume, or a
restart of one of its nodes, frees:

- An append that is still being written when its closed volume is trimmed stays on that node.
- After a rescue, a node does not trim again a volume that a lost entry closed and that it had settled.
- `VariableIndex.add` has callers only in tests and a benchmark.

## Reading sealed storage and the newer paths

A model that was new to the code read the main files of the catalog's log and siblings, deposits, the transport,
fetching and joining, shards, sealing and strays, following, restarts, and a site's side of reductions. All the Python was searched for repeated lines,
equal bodies and constants, names that nothing reads, and options that no call passes. `geometry`, `grib`, `query`, `frontends`, the tools and
nearly all the C were only searched. **It found no wrong answer and no loss**, and little that was dead.

It looked hardest at the caches, since each could give a stale answer. Plans and located slices are compared with the catalog at each use.
Verdicts, reduction plans and packed series are keyed by all that they depend on. Tiles from two stripes with different cuts do not
join, since each strip must come exactly once, and the read is then made again through one node.

| Found | Now |
| --- | --- |
| The cache of located slices was global, though its keys are one site's volume numbers. Checking each hit kept it right | It belongs to the gateway's `Locator`, with `into_stripes` |
| `Replica` kept recent entries, and two methods, for `Siblings` alone | `Siblings` has them |
| `Change.adds_variables` and `DirectWriter`'s `direct` had no user. `shard_of`, `run_alone` and two `run` methods served only tests | Gone |
| A field's table entry was put together in three places. Counting cells, listing them, the page size and the counting statistics were each written twice | Once each |
| `column[1]`, `_files[0]`, `table[at, 1:3]`, `sum(run[1:])` | Named |
| The renaming of "share" had turned a region's covered fraction into `site_results`, and missed other uses. A `Grant` was held in `admission`, which is also the gateway's queue | `shares`, `result`, `grant` |

### Tests that had been changed

| Test | As strict as before? |
| --- | --- |
| A resend that its lost attempt overtakes | **No.** Its hook had moved to an earlier read, before the race. With the hook put back it still passed without the guard that it was written for, since the catalog's rule now refuses a repeated key too. Only a running step needs the guard, so the test has one, which fails without it |
| Copies move to a new node, with sealing off | Yes, for copies, and the test was wrong for stripes. Those had cluster tests of a drain and an emptied disk, but none of a node that stays dead. Now they do |
| The lazy view | Stricter in its counts. But listed stations of a chunked view were no longer compared with ecCodes, and are again |
| Block sums | Stricter: it adds the outline, the weights and sums by cells. Going from 22 bits to 24 hid nothing: both pass, and both fail if weights are not split |

### Left

- `node/calls.py` has 430 lines, but is one list of messages by subject, and all that others know of a node. `client/lake.py` is one
  public class whose methods hand their work on. Splitting either would add imports and remove nothing.
- `Replica` still reads, proposes and recovers. These share its judgement of whether the store can be trusted, so parting them would
  spread that over files. It wants a pure state machine, which is a rewrite.
- `Read.weights`, `Read.cuts` and `ReadBatch.cuts` are unused, but calls refuse unknown fields and the first release sends them.
  They, and following at format 1, can go when upgrades from that release end. `series_copy` and `series_params` keep its configs loading.
- A read is made fresh in three ways: a glance at SQLite, the siblings, and the store. The last is the fallback of both, and each was [measured](fresh-reads.md).
- Series are remembered by their bytes twice, in `gateway/reading/packing.py` and in `protocol/answer.py`. Only the gateway needs the bytes back.
- `Tile.spans` holds rows for values, but the heads of partial results for a reduction, where a second tile lists fields without block sums.
  A reply of its own would be plainer.
- `ReducedAnswer` restarts itself by raising `_Reworded` through its base class.
- `security/sessions.py` uses private members of pyOpenSSL and cryptography, so an upgrade of either can break it.

## Trying to make the servers smaller

The servers had grown from 12,000 lines to over 24,000, so a model that was new to them read for things to remove. It read all of `catalog`,
the gateway but for `http`, `coordinator` and `upkeep`, the node's copies and storage, the command line, and most of `frontends`, the client's
network and results, and `query/completeness`. The rest was only searched: with vulture, for repeated lines, and for parameters that get one value.

**The code did not get smaller.** The guess had been a few percent. Vulture found nothing unused, and the mechanisms that looked like twins
do different jobs. Stating a repeated idea once cost about the lines that it saved.

| Lines | Before | Changed by this work |
| --- | --- | --- |
| `gateway` | 12,882 | -54 |
| `catalog` | 6,934 | +41, much of it docstrings that are now sentences |
| `node` | 4,277 | -1 |
| `client`, `frontends`, `query` | 14,540 | -23 |
| `cli`, `membership`, `config.py` | | +27, with the fault below |

### A fault

`cubelake cleanup --save` took a shard that was kept aside for an empty volume. It wrote an empty file and reported success, so with `--free` it
**deleted what it had not saved**. It now counts the shards that it leaves out, frees nothing if there are any, and syncs its files first.
No command yet turns shards that lie aside into GRIB. That takes shards from several nodes, and only a rescue gathers those.

### Changed

| Found | Now |
| --- | --- |
| Variables were grouped by the identity of their streams in eight places, one of them a second time in the planner. Their pages were marked as changed in as many | The state has `streams_holding`, `held_only_by` and `note_reshaped`. The planner groups once |
| Readers and proposals of the catalog each had a list, an event and a timeout | One `WaitingLine`. A failed read no longer has to put its readers back |
| `Nodes` read the catalog through a register, and through two functions assigned to it later | The register |
| Four queries of the state that only the view passed on | In the view |
| "Sealed" meant a storage form, a stream that a rescue had ended, and a value in etcd with its checksum | Sealed, terminated, checked. The byte index still has a `seal` |
| `config.locate(name)[2]`, `all_about(...)[1]`, `rows[-1][1]`, and a `Commit` of eleven unnamed arguments | Named |
| `Lake` also read frames, parsed subscriptions and built the order to seal | Its helpers do. It has 382 lines, and `Replica` 380 |
| A disk counted a volume's size in four places | Once |
| About 280 docstrings that only finished a function's name, such as "Of those that end earlier" | They say what is returned or done |

The first step left the simulator's digests of four seeds as they were, which is the cheapest proof that a rewrite changes nothing. It cannot
serve once the order of awaits changes, so ten more runs of 60 s were judged by the promises. Planning, loading and applying catalogs of
5,000 and 10,000 variables took the same CPU time in three alternating runs: 218-260 ms before and 178-262 after for a plan of 8,000 series.

### What must stay

| Part | Why |
| --- | --- |
| The view's 94 methods, most of them one line | They are the one seam through which the catalog is read, and where projects are hidden |
| Constructors that only keep their arguments | They say what each part can touch. One shared object [was worse](gateway-parts.md) |
| Reading old fields again (380 lines), 28 tests of the format, and following at format 1 | Upgrades from the first release need them. This is the largest part that can ever go |
| etcd's supervisor and its reader of the Raft log | Without them an old directory votes |
| `node/calls.py`, at 434 lines | It holds only messages. As a folder it would need a second list of the same names |
| Moments, addresses and spans as plain tuples, and slices as matrices | They are made for each field or series, and are stored |
| `Cutter`'s six caches | Each saves work for each of thousands of series |

Of the first review's complaints, two have not improved. A rough search finds 670 named numbers, 166 of them in the gateway, against 430 and 100.
And 31 type names are still defined more than once, against 36, though mostly in folders that do not meet.
