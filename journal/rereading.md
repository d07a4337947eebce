# Correcting stored fields on upgrade

**Problem.** Each fix to naming reached only later ingests. The changelog said "stay misplaced until you ingest
them again", and the catalog had a rule of its own for one correction.

| Option | Why not, or why |
| --- | --- |
| Correct variables from their keys alone | The fault is often that the key hides the difference |
| Read one message a variable | Fields of one old variable can differ: two sub-areas had the same GRIB1 header |
| Ingest everything again into new streams | Writes 10 PB three times, and renumbers steps under subscribers |
| **Read every header, and move addresses between variables** | One small read a field, and no byte moves |

Because [keys of time never change](what-a-field-means.md), a field stays in its step. The record `Relabel` gives
stretches of a variable's steps to other variables, and says how far the work has got. It applies only to the
progress that its proposer saw, so a second or restarted gateway does no harm.

A header read from a large message has no checksum. Any that would change a label is read again whole and checked.

What was `--set` at ingest is not recorded. So only keys that no writer can have meant are replaced, and any other
difference from the message counts as the writer's.

## Measured

| Lake | Result |
| --- | --- |
| 1,773 real fields of 67 files, written by 5a6c5d5 | 10 s from start on a busy machine, nearly all ecCodes meeting new variables. Every key equals a fresh ingest's; 4 changed |
| 18 unusual reduced grids, written before 6e3cce1 | 7 got another grid |

Time at scale was not measured.

## A wrong guess

I took a new grid for a change to the catalog alone. Six of those seven then failed on the node: their byte index
had been built for too few cells. A node now decodes such a field whole. Only a lake written by the older code
showed this, so two such lakes are kept in `tests/compatibility/stored`.
