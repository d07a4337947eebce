# Stored fields whose reference value is NaN

## The problem

Ingest refuses a reference value that is NaN or infinite. Earlier releases saved such fields, and read the value as 0, as ecCodes 2.50 did. Version 2.51.1 refuses to decode them.
A lake of the last release still gave those values, and `copy` of the run was refused by ingest's new check.

Our first guess was a test in the kernel. But the index and the stripe's head hold 0, just as for a field of rain. Only the message tells the two apart.

## Options

| Option | Verdict |
| --- | --- |
| Withdraw them in a background pass after the upgrade | Answers stay wrong until the pass arrives, and the bytes could no longer be downloaded. Not built |
| Rewrite indexes and heads | Every checksum is seeded from them, so whole stripes would be written again. Not built |
| **A node looks at the messages of fields that count from 0 before it cuts values** | Chosen. Nothing stored changes |

For copies, a node reads section 5 of the fields asked for, in a few batched calls. For a stripe, it searches the notes that hold such fields' frames, once in its lifetime.
Python runs for a single field only if that looks suspect. If a note cannot be read, its fields that count from 0 are lacking.
A site that had no run before format 5 tells its nodes to skip all this. A field that comes by a copy or from a rescue's file gets an index without values, and decoding it is refused.

## Costs

At an upgraded site, each read of copies takes one more turn on a thread, and reads each index header twice. A node's first read of a stripe may fetch notes from other nodes.
Neither was measured. For a partial answer, the gateway halves a refused call until it has found each such field.
A rescued field that a client sends straight to a node, as it does with large ones, is still refused.
