# The catalog is a log, folded into every gateway's memory

## The problem

The catalog must do five things that pull apart:

- plan 80,000 fields in about a millisecond, from a linearizable view;
- refuse a key that any other stream of the site holds, in the commit itself;
- describe 100 million fields in an etcd that stays under 1 GB;
- run on etcd and on SQLite behind one small interface;
- be rebuilt from the nodes, so every commit must also be synced there before it is shown.

## Options

These were weighed on paper, from etcd's known limits. Only the last was built.

| Option | Why not |
| --- | --- |
| A key for each block, read by range for each request | A range of 10,000 keys takes 130 to 220 ms through etcd's JSON gateway. The conflict check across streams needs a compare for each stream, and a transaction has 128. |
| A key for each block, mirrored by a watch | Watches lose events on the builds that distributions ship, and a rebuild needs a second format for the nodes. |
| One numbered log, appended by compare-and-swap | Chosen. |

With a log, the store needs six calls and knows nothing of streams. The conflict check is ordinary
code over memory. The nodes' copy is the same bytes as the store's, and a rebuild is a replay. A
linearizable read is one question: is there anything after entry n?

The price: all of a site's commits pass through one sequence, and each gateway holds the whole state.
`catalog-at-scale.md` has what that costs.

## Deciding when proposing, or when applying

The first sketch validated a change against state n and appended it as n + 1. That allows one change
an entry, unless the state can be changed speculatively, and a lost race means validating again.
Records now carry their preconditions and `rules.py` checks them when it applies. Any number share an
entry, and a lost race resends the same bytes. The rules thereby become part of the stored format.

## Who waits for the nodes

An entry is decided by the store, then synced on nodes. Between the two it must not be shown.

- Readers could sync it themselves before showing it. That saves the writer one store write, measured
  at 1.1 ms of a 12 ms step on SQLite. But a reader that can reach only one node could then show
  nothing new, not even steps acknowledged long ago that it has not yet applied.
- Chosen: the writer marks the entry shown in the store. Readers never touch the witnesses, and a site
  with two of three nodes down still answers.

## Rebuilding

Two gateways can rebuild at once. The first idea wrote the rebuilt checkpoint to the nodes, under a
higher generation that fenced the old one, and then to the store. Working through a paused loser
showed data loss: it wakes, plants a higher generation that lacks the winner's later commits, and the
next rebuild prefers it. So the store picks the winner first, generations are random, and a generation
answers nothing until its checkpoint is on nodes and an Anchor entry says so. A rebuild takes the
history that reaches furthest. It restarts two indexes on, so that it outranks an entry which was
decided but reached only a node that was silent at the time. Nodes need no fencing at all.
We missed that the old store may still take commits during a rebuild, [until the simulator lost one](simulator.md#a-rebuild-that-overlapped-a-commit).

## A rule that raises

An entry used to stay half applied, with its index counted. Three ways out were weighed.

| Option | Why not |
| --- | --- |
| Undo it, and count the record as turned down | An error such as `MemoryError` strikes one gateway only, and the gateways would part ways. |
| Load the checkpoint again | Running requests hold the old state, and the new one is behind what they have seen. |
| End the process | Chosen. A kill is already a tested fault. An entry that always raises stops the site, until a rescue leaves it out. |

## When the nodes cannot prove that they hold everything

With two journals gone, the last entries may be gone too. The only way on was to take the nodes out
of the config, which rebuilt silently: volume and sequence numbers could be given out again, and
unrecorded fields were deleted as strays. `cubelake rescue` runs beside the gateways, since one without a
catalog cannot check a token's revocation.

| Danger | Choice | Not chosen |
| --- | --- | --- |
| A sequence number used twice | Seal every stream | Skipping numbers: subscribers check that there are no gaps. Sealing only streams with unrecorded fields: a step on two lost disks leaves no trace. |
| A running writer on a sealed stream | Refuse it | A side stream: each part of a step would have been committed there alone. |
| Unrecorded fields | Hand them over as GRIB | Keeping them on the nodes: they share volumes with recorded ones, so every clean-up would need an exception. |
| A silent node that returns with later entries | Leap a billion indexes | Two, as in a rebuild: the old history would outrank the new. |

Two ways came to light in which a site went on by itself when it should not have. In a test, the janitor gave
emptied nodes a checkpoint from memory while the store was lost, which made them count as witnesses,
though another gateway might have committed since. A checkpoint now begins with a sync. And
two blank nodes of three passed for a new site. A new site now needs every node.
