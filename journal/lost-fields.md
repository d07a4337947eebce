# Lost fields, and disks that hang

## The problem

With all three copies of one small volume deleted, a partial request got none of the site's other 100 fields, the
reason given was `unreachable`, and status showed nothing missing. Sending the fields again said `replayed` and stored
nothing. A read of a table that never returned held a request for the whole `request_deadline`, on a node shown as up.

## Where loss is recorded

| Option | Verdict |
| --- | --- |
| A `Lost` record in the catalog, which the planner subtracts | Not built. It is a claim about disks that a returning disk makes false, and between the loss and the record answers would still be wrong |
| Plan again without the fields, when a read finds them gone | Not built. A large answer finds them batch by batch, and would restart each time |
| Sites report gaps with their batches, and the entry gateway omits and lists those rows | Chosen. Clients already drop omitted rows, so the frames are unchanged, and nothing is stored |

A field is `lost` only if every holder has just answered that it has no sound copy. If one is silent the field is
`unreachable`, after a second gateway has tried, and takes its whole step with it, since a step is seen whole or not at
all. Another site's copy takes a gap's place, except under a reduction over periods, whose partial results cannot be
taken apart.

Status learns of loss from repair: once each holder has tried all the others, what the best of them lacks is lost.

## Restoring

The first plan was to write a resent field to its old address as it arrived. But when the tables are gone too, no
digest says whether the bytes are the right ones, and an upload of the wrong run would fill the holes before its other
fields were refused as conflicts. So the field is stored like a new one, and copied to its old address only once the
whole upload has passed. The catalog does not change, and subscribers hear nothing.

A replay used to compare digests in a table, which says nothing of the bytes. Now one node reads and hashes them. That
costs a replay one read, where a first upload costs three writes.

## A deadline for reads

| Option | Verdict |
| --- | --- |
| A time limit on each call | An area mean of the globe rightly takes 40 s, and a cold read of 10,000 fields by byte index longer. A limit that lets those through is no longer seconds |
| A probe file that is read at each heartbeat | Misses a bad region or one hung file, and keeps an idle disk awake |
| A limit on standing still: the thread has used no processor time at all | Chosen. A slow disk wakes its reader now and then, and a hung one never does |

The node then fails its heartbeats, so everything that handles a dead node handles this one. With a FIFO in place of a
table and default settings, a partial answer came after 5 s, in place of a failure at the deadline. Writes get four
times as long, since one sync of a busy disk is a single wait.

## Idle downloads

Two analysts with 24 stalled downloads each held all 48 places of a gateway for 15 minutes. A time-out on idleness
would cut off a paused notebook on an empty gateway for nobody's gain. So a download is cut off only when its place is
wanted: after 5 s of idleness, or at once if it is waiting on a client that holds more places than the newcomer would.
