# Upkeep that stalls

Three seeds of the [long run](simulator.md#2338-seeds-of-version-02) left work undone for good. Each was run again on its own commit with prints,
and then with the fix. A fix changes a seed's history from the first moment that it applies, so it was switched on only
after the fault, or only for the volume in question. All three then passed, but for the delay that is explained below.

## Repair that never ran (10994)

About 80 stripes stayed on two of four disks, and nothing was logged. The guess was hung workers, or a silent `return False`. Both were wrong:
the janitor was starting 100 repairs a second, its limit, and each succeeded at once.

27 stripes had been emptied by merging, and still named the lost disks. They counted as short, so each look queued them as urgent: 108 a second.
Repair leaves an emptied stripe alone. The real repairs had failed once, in the power cut, and a retry is routine, so they never started.
And the emptied stripes could not be dropped until those were repaired.

| Option | Verdict |
| --- | --- |
| Do not queue emptied stripes | Done, but it cures one case. A short volume whose only spare disk is in a used domain comes back in the same way, and so does a damaged stray |
| A retry stays urgent | No. Then 200 volumes that always fail would keep out all routine work |
| **Every eighth start goes to other work** | Chosen, and enough alone for this seed. No job can keep another out, whatever it waits for |

A queue now also logs its oldest job that has begun and not succeeded, once a minute, with the last error. That would not have explained
this stall, but would have named a stripe that was neither running nor failing.

## A volume that no janitor knew of (10679)

Volume 259 had only a part of a step, which was abandoned. The janitor checked it, began to drop it, and was stopped. The catalog keeps no trace of an abandoned
part, so a new janitor asks the nodes which volumes are unsettled. They called this one settled: it had been trimmed, while the part was
still wanted, and checked, after it was not. The foreign catalog was only the reason for the restart.

A check now settles a volume only if the disk holds nothing else of it. Having a new janitor drop every empty volume would have missed those with live fields too.

## Damage that nothing could repair (41606, of c7f81cf)

A node reported one damaged volume for ever. Just after a power cut it found damage in a replaced copy, a moment after that copy was deleted.
Only a repair or a deletion clears the mark, and the node had no such volume any more. Several readers can mark a volume, so the cure is
where the marks are read: a heartbeat names only volumes that the disk holds. With that, the seed passes. Its full disks played no part that we could find.

## A drain that never ended

Seen once with real processes, on four nodes with etcd. A stripe's disks are chosen before the catalog numbers it. If a drain began in between, and the janitor
looked, it was not among the disk's volumes. New volumes that are short were queued only if a disk was spare, and four nodes have none. But it is repair
that tells the sealer to narrow a stripe. A new stripe that is short is now always queued. A test that forces this order failed without that.
The original run's logs were not read, so it may have had another cause.

## Three disks of four (10095)

A disk hung 2 s after two others were emptied.

- A field went from two copies to one, when the finished shards of a failed seal were deleted. They now stay until their volumes are whole.
- A download took 19 s. The gateway knew of the hang after 4 s, but the node that was reading a shard from there sends no heartbeats, and waited 10 s twice.
  A node now fails other nodes' calls as soon as it knows that its disk hangs.
- An upload took 15.1 s, and no change could help it: it resent steps, which must be compared with bytes that needed the hung disk.
  The judge's rule assumes enough other nodes, and the schedule does not wait for repair before a hang. So that one rule is now skipped
  for resends of older steps, in a hang within 20 s of a loss of two disks. At first it was skipped for every call, which would have missed the download. Waiting for repair instead would have hidden the first two findings.

## A disk that was gone, and then was not (12522)

A disk that no node has is gone, unless some node has yet to say which disk it has. So each new disk made all replaced ones count as staying
for a moment, and a repair that ran then did nothing. The first fix kept watching every volume with a silent disk. Now a disk that was once gone
is not awaited again, and the janitor compares when it went, so it also notices one that came back between two looks.

## Clean-ups that stopped after rebalancing

Seen once, [on 300 nodes](separate-machines.md#300-nodes), whose logs were not kept. Only the janitor that moved a shard knows that the old one is replaced.
Another takes it for surplus, which goes aside, and 16 of those can stop a small disk's clean-up. A round took eight shards for each empty disk,
all from the four fullest. That a janitor changed there is a guess: with one janitor, five simulated rounds put nothing aside.

Recording moves in the catalog would have changed a stored format. A round now takes at most eight from a disk, and uses more disks. Two interrupted rounds in a day can still stop one.

The simulator had never rebalanced, since its disks differ by less than the megabyte that starts it. It now starts at 16 kB.
