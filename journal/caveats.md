# Rereading the caveats

**Problem.** A sentence in the manual can turn a fault into a feature. So we read the README, all of `docs/` and each warning in the source,
and asked of every caveat: does it excuse a wrong result, a loss or a leak under default settings?

## Those that did

| The caveat | What it excused | Now |
| --- | --- | --- |
| A step with parts of two jobs "is withdrawn when the next is saved" | A run's last steps stayed mixed | It goes [at the first sign](simulations.md#where-a-restart-begins) |
| `cleanup --save` "cannot save shards" | A stripe that no catalog named was kept for three days, and could not be read | It is saved from any shards that suffice |
| After a rescue, steps expire "at once if it has passed" | A lost `extend` deleted confirmed fields before anyone could repeat it | Every live step is kept for `keep_aside` |
| "An unstructured grid always has its newest coordinates" | After `--replace-grid`, `as_of` gave other cells with no mark | A snapshot has the grid file that it had |
| A new grid file "applies to all fields of that grid at that site" | Any writer could move a project's cells, or withdraw its grid | That needs a place in every project on the grid |

Reading the last two also showed that a gateway kept coordinates by version number. After the newest file was withdrawn, a gateway that had read it
went on using it. They are now kept by where their fields lie.

**Saving shards.** A node's own way of reading fetches ranges from its peers, and needs them up and their shards in place. Shards that are aside are neither.
Fetching ranges from files instead would read every block once for each batch of fields, since a field has a record in every chunk. So the body is put together
once, in a temporary file, from blocks that pass their checksums, and the ordinary reader takes it as a stripe of one shard.

## Those that no rule can close

| The caveat | Why |
| --- | --- |
| A step of two jobs is readable until the second job's other part comes | [The parts look like one job's](simulations.md#where-a-restart-begins) |
| A replaced job that is exactly level with the new one, at the same site | Likewise |
| Hours lost evenly for over a month | [They look like a change of cadence](what-is-due.md#cadence-that-changes) |
| A site that is cut off serves the old run, accepts a revoked token, or does not know a simulation's project | Sites must go on alone. Giving `project` each time closes the last |
| A changed bit in GRIB that is still valid | GRIB has no checksum |
| After a rescue, the name of a stream that was lost whole counts from 1 again | Nothing is left that knows the name |
| An outsider may give a grid its *first* file | The lake cannot tell whose is right. A member's own file is then refused aloud, and can replace it |

## Those that excuse nothing

| The caveat | Verdict |
| --- | --- |
| A subscription that matches nothing warns, and waits (the only `warnings.warn`) | Nothing is delivered wrongly, and a timeout raises |
| `ingest` leaves out notes in folders, with a warning | Only by name, and only if they hold no message's start |
| It leaves out a headerless tail, with a warning | Real centres publish them. A tail with any trace of a header, or zeros where one was, is refused. A last message whose whole header was overwritten by other bytes would pass, with the warning |
| Files with no age, sent newest first with `supersede`, hide each other | Marked in every answer, and nothing is deleted |
| An event's `sequence` can name another step after a cut | It is the first release's cursor. `position` is exact |
| Steps behind a cut link come as backfills, or not at all once replaced | Marked, or no longer part of the run |
| Beyond 1,000 expired streams, keys are `absent` and not `expired` | Still refused |
| Dates outside the Gregorian calendar; grids that cannot be cut; winds along a grid | Refused by name |
| Coordinates and times that differ from ecCodes | Each is listed with its reason |
| Interpolated values are not exact, and GRIB1 has no mark for them | Asked for, and marked in the header and in every other format |
| Missing cells are left out of an area | `share` says how much |
| CSV and GRIB have no place for a snapshot, nor GRIB for a partial mark | Partial answers must be asked for |
| Polytope's clients call ECMWF if given no address; covjsonkit misreads EDR and several runs | Their behaviour, which the lake cannot change |
| A lazy view's pickle holds the token | Dask's workers must have it |
| Grid files, disk use and traffic show to every reader | A grid's coordinates are no simulation's values, keys or dates |
| A refused writer learns that a name is taken, or that a grid is in use | Any refusal says that much |
| Revoking an admin leaves what they issued; an answer that has begun runs on | Stated where tokens are revoked, and logged |
| etcd's peer port is open without TLS | Only on loopback, and not the default store |
| Operators are trusted; disks are not encrypted; connections are not limited before a token | Outside the design |
| A field keeps its old key on upgrade if other bytes have its new one | Both stay readable |
| Memory under repair, cold disks, slow packings, a slow node in a site of three | Time, not answers |
| What the promise check and the simulator do not judge | Each names what does |

## Sentences that were no longer true

- A request for data does not read etcd first. It asks the site's other gateways.
- A catalog that comes back older is rebuilt from the nodes, with no operator.
- `rescue` said that fields would be deleted. They are kept aside.
