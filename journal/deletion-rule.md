# The deletion rule

**Problem.** The janitor deleted whatever the catalog did not place on a node. So any mistake in the
catalog's view became a loss within seconds: a rename, a swap, or a rollback, where the last copy of ten
acknowledged steps went because no record named them. [Identity](disk-identity.md) removes the known
causes. This rule is for the unknown ones.

## Every way by which bytes left a disk

| Where | What it could take | Now |
| --- | --- | --- |
| `Delete` after stock-taking | Any volume, unverified | After the holders reread theirs. Kept aside |
| `Delete` after a repair or drain | A surplus copy, on the word of the others' tables | The same path |
| `Delete` after `Drop` | Also fields that no record names | The call lists the expired ones. The rest are kept aside |
| `Release` of all but the live fields | The same | The same |
| The holes that `Release` punches between known fields | A live field whose table row is damaged | Only the named fields' own pages, while the table is in doubt |
| The series copy's unlinks and truncations, the spool, drafts, ballast | Derived or scratch | Unchanged |
| A damaged journal; etcd's folders | No fields; rebuilt from other copies | Unchanged |

All of the first five go through `node/storage/removal.py`, and a test fails if another file of a server starts to
remove things. The node enforces the keeping and the brake, so they also hold against a gateway of the
first release during an upgrade.

## Choices

**Verified means reread.** A fill checks table rows only. In the test that decided it, all three holders
have rotted unnoticed and the surplus copy is the last sound one. Rereading costs three reads of a volume
for each copy that is removed, at `repair_rate`. A dead disk costs nothing, since nothing is removed from it.

**A stray that is needed becomes a holder.** Merely leaving it would keep the bytes and serve nobody.
Adoption also made other code simple: a wrongly named disk, a restored copy and a disk that lost its label
all heal this way. Its digests are compared with the holders' first, so another history is never mixed in.

**Aside is a folder of ordinary volumes.** A whole volume is renamed. Some fields of a live one are copied,
and stay in place if there is no room. A hard link with reserved extents would save that copy, but every
later hole would have to know of it.

**Three days, by the site's clocks.** That covers a weekend. Kept bytes count as used and never give way to
ingest, since a full disk is just when things go wrong. One node's clock, set ahead, frees nothing.

**The brake: 16 volumes and a quarter of the disk's bytes, in a day.** Bytes alone would stop a nearly empty
disk at its first broken upload, and a count alone would stop after any gateway crash with 32 lanes open.
It is worked out from the folder, so a restart does not reset it. I considered exempting verified copies,
because a node that returns after a long outage trips it. But the check that says "verified" is the very
code that the brake distrusts. Only drains are exempt. Expiry goes on while it is stopped, on strays too.

## Shards that the catalog has no use for

Two seeds of c5362cd reported that the lake had removed a shard that a live field needed. We suspected a recent change to repair. It had no part in either.

| Seed | What happened |
| --- | --- |
| 20361 | Two of four disks were emptied, so a 2+2 stripe could bear no loss. Its volumes were being sealed again as 1+2, and all three shards were in place when the builder was killed. That stripe was never recorded, so it was deleted unchecked |
| 22102 | A disk was set back by 100 s. It lacked its shard of stripe 360, but had one of the long dropped stripe 52, with the same volumes and code, and so the same bytes. That was put aside 1.6 s before repair made the other |

In neither was a shard touched that a read or a repair could use, so one could call the judge too strict. We changed the lake.
In 20361 one more dead disk would have left the deleted shards as the only bytes of those fields, and this rule exists for the cases that nobody foresaw.

The old check followed the catalog's list of a stripe's successors. That list is empty for a stripe that was never sealed, goes when
the stripe is dropped, and is a dead end once the successor is dropped too. Every shard's header names its volumes, so that is now asked: an unused
shard goes when each of them that still lives has all its copies, or all its shards. With the change switched on just before the deletion, both seeds pass.

Reading the other paths gave two more, which no seed had shown.

| Path | Weakness | Now |
| --- | --- | --- |
| A second copy of a shard | It went on the word of that shard's holder alone. In a short 1+2 stripe it is one of three whole copies | It waits for the whole stripe if there are as many strays as data shards. Fewer cannot raise the margin, and repair may need their disks |
| The same | A late `Delete` could take the shard from a disk that had since become its holder, and had vouched for it | The reread sets the node's fence, as a fill does |

## Misses

- Nothing reads or adopts an unused stripe. Its shards are kept, but only a person could get fields from them.
- A stray shard of a dropped stripe now costs a reread of the stripe that has its volumes.
- A holder of whole copies is fenced by its fill, and not when it vouches. A late `Delete` in between can leave two copies of three until the next stock-taking.
- A node that was down when a volume was dropped is told that it expired only if the same janitor still
  remembers (4,096 drops). Otherwise those bytes wait aside for the three days.
- While a gateway of the first release leads, it does not say what expired, so new nodes keep that aside too.
