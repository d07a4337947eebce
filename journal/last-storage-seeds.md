# A last copy that seemed gone, three on one machine, and other seeds

## Seed 870068

On ba84984 the simulator reported that the last copy of a live field was gone. No field was lost by the lake.

We copied the site's disks at the instant before the fault `lose-fields` struck, and replayed its catalog up to that entry.

| Entry or file | What it shows |
| --- | --- |
| Entry 1791 | Step 1 is committed into volume 253. No other entry ever adds a field to that volume |
| The stream's addresses | Steps 2 to 4 are in volume 255 alone, which has three copies |
| The disks | Step 2's bytes are also in volume 253, from a first try. Two nodes have put them aside as unnamed, and the third is about to |

The fault then deleted all three copies of volume 255, to destroy a field of step 3. It listed as destroyed only fields of which no bytes were left,
and so took step 2 for a survivor. The lake rightly called step 2 lost, and removed the leftover.

| Option | Verdict |
| --- | --- |
| List every field that lost a volume as destroyed | Weaker. If the lost volume was the leftover, a sound field would be excused |
| Ask the catalog which copy counts | The check would believe what it checks |
| **Destroy such a field everywhere** | Chosen. No rule changes, and only a field without bytes is excused |

With that change alone, the seed breaks no rule on ba84984.

## Refusals beside a hung third disk

A resend whose stripe has lost two shards and cannot reach a third must be refused within 2 s. On real processes that took up to 9 s.
The simulator never showed it, since code takes no time there. We suspected a timer: a call to the hung node, or shared work that still waited for it.

The gateways then printed where each slow upload waited. None waited for the hung node. The refusal was about 85 calls in a row, each slow on a busy machine:

- A node that could not gather some bytes tried four times, asking every other node each time.
- The gateway then asked the next node with a shard, which did the same.
- It then synced its catalog, and began again.

Now a node does not repeat a checked attempt that all the others answered. It tells the gateway so, which asks no other node if one of the stripe's is down.
The gateway reads again only if the fields have moved, or seem lost. A loss is thus still confirmed by every node, twice.

Seed 3111 ran with only `hung-third-disk`, five nodes a site and etcd, on one VM of 8 cores. The check itself brings the load to between 20 and 30.

| Code | Hangs | Calls with a late refusal | Longest that was printed |
| --- | --- | --- | --- |
| Before | 15 | 10 | 3.9 s |
| Without the repeats at the node and the second read | 15, and then a run of half the length | 0, then 3 | 2.1 s |
| Also without the second node | 15, then 15 | 0, then 1 | 2.9 s |

These times include the client's own pause of up to 1 s. In the last miss, that node took 1.3 to 1.9 s over every read, and the other refusals of those seconds took 0.03 to 0.3 s.
So a node that is starved of CPU can still break this rule.

## A repair that never ended

Seeds 960013, 940201, 940413 and 951209 left a stripe short of a shard, or a drain unfinished, until an operator came. All have the default brake on the clean-up.

A disk had a second copy of one of the stripe's shards. The janitor ordered it away and forgot it, but the node's clean-up had stopped, so it stayed.
Repair then chose that disk for the missing shard, was refused, and chose it again.

| Option | Verdict |
| --- | --- |
| Free such a shard at once, past the brake | The cheapest repair. But the brake is there for just such a disk, which returns with much that is out of place |
| **Order nothing of a node that has stopped, and remember the shard** | Chosen. Repair finds another disk, or else the stripe is sealed anew |

With only that change, all four seeds break no rule on the commits where they failed.

## Three copies on one machine

**Seed 953206 lost ten acknowledged fields.** It came among the first 150 seeds in which a machine could have three nodes. With two at most, three copies always spanned two machines.

The site's disks were swapped between machines for ten seconds, and then swapped back. Two stripes that had been placed on different machines meanwhile now lay on one.
Nothing looked at that, and status showed nothing to repair. A minute later that machine was emptied. By the code, sealing could do the same without any swap,
while the other machines' disks were full or had just failed a write. So could a repair while they were down.

| Option | Verdict |
| --- | --- |
| Spread every volume as widely as it can be | Not built. It would move a third of a small site's data back and forth around each outage |
| **Act only if the loss of one domain would lose the volume** | Chosen. Repair takes that domain's extra disks as draining, for this volume alone, so it needs no new way to move data. Sealing waits |

With only that change, the seed breaks no rule on its commit. On later ones it needs `--machines crowded` for that layout. Nor did 23 seeds of 90 s with only swapped, emptied and full disks, drains and lost machines.

A new janitor goes through all volumes for this, 200 at each look. A wide stripe is left alone if the site has fewer domains than it has shards.
Once the janitor has seen such a volume, status counts a missing copy for it until it is spread, even while no other machine has room.

## Spare copies that outlived their fields

A surplus copy was kept aside for three days, whatever expired meanwhile. It is now freed when its first field expires, by a time in its folder's name.
Sending each later release to the nodes that keep something aside would spare the other fields. But the janitor would have to remember those nodes, and a node that was down would miss its order.
The copy's other fields were reread on all their holders before it went aside.

## One wrong clock refused a good expiry

In seed 950023 a gateway's clock jumped four days while its nodes were down. It refused a date two hours ahead as past, with an error that no client retries.
Tokens already had the right rule: only a majority of machines can call a time past. Dates now have it too.

## Mistakes of the checks

| Seeds | Mistake | Now | Against the old rule |
| --- | --- | --- | --- |
| 870240 | A try began as the disk returned, and a second later the whole site lost power. The try waited 5 s on a dead connection, and the disk was charged | A power cut has the 12 s in which its connections are found dead | Excuses only time after the disk is back |
| | A resend could wait up to 15 s for the marked disk, if it was then served | It has the 2 s of every other try | Stricter |
| 940421, 940660, 951212 | A write began in a hang's last 1.3 s, and then its whole site stopped for up to 40 s | That outage's own time is taken off the call's, unless the call needs the hung third disk | Every second of the hang still counts |
| 870245 | The run's end left a bare upload one try, at a gateway that was losing packets | It has one try at each of the site's gateways, and must then be served | The site may still refuse it for no time at all |
| 952206, 952111 | A simulated read that must not wait timed out, where a real one says that it would block | It does as a real one | No rule changes |

## Four changes that were too lenient, and two open seeds

An independent reading found four of our first changes less strict than the rules before them. Two became the rows above, and two were reverted.

| Seed | The first change | What it let pass | On 982d7ee0, without it |
| --- | --- | --- | --- |
| 940421 | Any later outage excused the rest of a call | A write of 110 s, after an outage of 0.3 s | No rule breaks |
| 870245 | A late bare upload tried for 20 s | A site that refused writes for that long | No rule breaks |
| 951300 | The 120 s for a repair began after the time that `repair_rate` demands | A repair of 230 s | No rule breaks, but **it is open** |
| 951013 | A correction's prompt refusals did not count while a site that it needed was away | Tries that needed no other site, once one try had | **Open.** A correction takes 133 s |

Any change to the lake gives a seed another history, so a seed that passes now proves little.

**Seed 951300** refilled a full disk of 16.5 MB at a `repair_rate` of 150 kB/s. That rate alone demands 110 of the 120 s, and the disk was whole a few seconds too late.
Nothing was fixed, so a seed that draws that rate and a full site can fail again. We did not find where the other seconds went.
One suspect is unmeasured: repair of copies sleeps for each batch's whole time after fetching it, while repair of shards counts the work as waiting.

**Seed 951013** repeats a correction until a second site has heard of it. Where it first failed, that site or its link was down for 139 s on end.
No change to the lake can reach such a site sooner, and the rule counts all the tries as one call. It stays open until a check that is as strict can tell the tries apart.

## Checks that were restored

| Was | Now | Found by |
| --- | --- | --- |
| The clock's bug needed a seed with four nodes | `--machines crowded` gives the first machine three of five nodes too, and the test names no seed. Runs draw that layout or the older one | Seeds 1 to 4 |
| The deletion of a last copy was planted with repair's help | It is planted as it was. Every seed that the test tries must break a rule, and one must name the last copy | Seeds 1 to 4, of which three name it |
| Runs with default timers did not judge space | They restore their copies as before. The timers are then shortened for the census of space, and put back | |
| A scripted read met the bug of a silent site | The workload meets it, through a link that is cut under it | |

We tried to make the simulator find the two old bugs of repair in every seed, with a fault that cuts the gateways off once repair has begun. Eight runs of each found neither, so the fault was dropped.
Each bug has a test of its own, and we took each fix out to see it fail. That of dropped repairs passed all the same: its repairs were by now retried late enough to succeed. It fails again.

The same trial held for the causes of seeds 701309 and 714. For 52007 and 53938, only the scrub itself had a test. One now shows that a gateway runs it.

The allowances for 870240, 870245 and 940421 were [taken back afterwards](open-seeds.md#three-excuses-that-were-taken-back), so those seeds are open again.
