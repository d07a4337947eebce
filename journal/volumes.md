# Fields are addressed by volume, column and position

## The problem

The design's unit was a block: a run of steps, placed by the catalog. But a field's place in a stream
is known only at the commit, and its bytes must be synced before that. Retries, racing writers and
parts can each put different bytes forward for one key. A node with an old disk must never serve the
wrong attempt.

## Options

Weighed on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| Nodes index fields by key, and the catalog keeps a token a step | Nodes need to hear of every commit, or be sent 11,000 tokens a request. A step in parts has several tokens. |
| An immutable object an upload | A running simulation makes 11,000 files a series, each to be opened by a read. |
| Append-only volumes with rows in order of arrival | A writer that puts its fields in varying order breaks the catalog's runs into single fields. |
| Volumes with a column a variable | Chosen. |

One gateway incarnation writes a volume, so an address is written once, and "do you have it?" has one
right answer on any disk of any age. Nodes know no keys and take no part in commits. A regular stream
costs the catalog 48 bytes a variable and volume. A column is a variable in time order, which is what
the series copy needs, so nodes build that alone. Repair, catching up and scrubbing are one call:
"hold these pieces".

## When a node fails during an upload

The gateway could copy the fields so far to a substitute and go on. Instead it closes the volume and
answers 503. The client must be able to resend anyway, for the gateway's own death, so this path costs
one repeated step and no code.

## What was wrong at first

- An abandoned part stayed on disk for the hour until its volume closed: only a closed volume can tell
  "never committed" from "not yet". The first test of it failed. Abandoning now closes the volume.
- The first request to each node took 103 ms against 1 ms later. `np.unique` imports `numpy.ma` on
  first use. It is now imported at start.

## Left open

Two gateways that alternate on one stream give runs with a spacing of 2, and random alternation gives
short runs. The client therefore keeps to one gateway a stream.
Which nodes a volume goes to is [another decision](placement.md).
