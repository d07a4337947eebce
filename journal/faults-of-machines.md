# Faults of whole machines

## The problem

Version 0.2 went through over 5,000 simulated seeds, and still had three faults that lost data or space under default settings. One machine's
wrong clock deleted every field, a restored snapshot lost acknowledged steps, and a full site never got its expired space back.
The checks could not have found any of them, however many seeds they ran.

| Fault | What the checks assumed |
| --- | --- |
| The clock | Each process had a clock of its own, and only one was ever wrong |
| The snapshot | A restore was a copy, which gives files new inodes. That was also how the lake recognised one |
| The full site | Something else filled a disk for a few seconds, and then gave the room back |
| None yet | Timers were short and the clean-up had no brake, so the defaults never met a random fault |

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| How does a run say which processes share a machine? | By host and `domain` in the config, as `federation init` does | The lake must learn it from the same place as in a deployment. Loopback has enough addresses |
| Which layout? | The gateways and two nodes on the first of three machines | It has most of the processes and a minority of the machines. The embedded catalog needs the gateways together anyway |
| Every seed, or some? | Half share machines | The other half keeps every older fault as it was |
| How is a snapshot restored? | Old bytes are written in place. The simulator also gives each file its old identity | A real run cannot set a change time, so only unchanged files keep theirs there |
| How is a site filled? | Its nodes get a `capacity`, and its own fields use it up | That needs no privilege, and freed bytes come back. The simulated disk's room only ever counted down |
| When? | After the sweep | The workload's own expiries would free whole stripes, and so lend the room whose lack is the fault. The price is that no other site's fault meets a full site |
| How is space judged under default brakes? | An operator's `cleanup --go-on --free` comes before the census | The census then stays as strict as with short timers. Excusing all that is kept aside would have hidden leaks |
| How long is a fault held under a `repair_after` of 600 s? | At most about 35 s | Otherwise one fault takes the whole run. So no seed waits out the default |

Of ten seeds, four have short timers, one has no sealing, three have the default brakes and two have every default timer.

## What they find

Each new fault was first run on the servers of 5957533, with only the gateway's start changed.
Then each fix was taken out again, by `--bug`. `tests/simulation/test_old_bugs.py` keeps those three runs.

| Fault | Run | Before the fix | With the fix taken out |
| --- | --- | --- | --- |
| `clock-jump`, shared machines | Seed 3, 30 s | 144 steps expire early, and 376 times the last copy of a live field is gone | Steps expire early |
| `snapshot-rollback` | Seed 1, 30 s | An acknowledged step is lost, 14 times | The same rule |
| `fill-site` | Seed 1, 10 s | 72 of 72 expired fields stay on the disks | The site does not recover |

Seeds 1 and 2 draw five nodes a site. There the first machine has no majority of the processes, and a first try at taking out the clock's fix deleted nothing.
It still refused good tokens and gave wrong expiries, which other rules caught. The test names a seed that draws four nodes.

## Wrong guesses

- The first full site had 8 MiB beyond what its nodes used. On real processes the workload's large fields make large stripes, so the new reserve for sealing took all of that.
  The site was full before the fault had written anything that could expire, and the run failed. The fault now raises the capacity until the status shows 6 MiB free on each node.
- With the default `keep_aside`, two expired fields stayed on a full site. A refused try of an upload had left them, and we thought such bytes were rightly kept aside. In seed 810001 the clean-up's
  brake held such bytes in place. So we let the fault look only at shards under default brakes. That was wrong, and is undone: see below.
- We thought that a subscriber who names a stream's site needs only that site. In seed 810001 the run had begun at another, for which it rightly waited.

## Runs

Before this entry was written, 37 new seeds of 70 to 100 s kept every promise. Ten of them were kept to faults of machines, clocks, disks and links.
So did 11 more of 100 s, once attempts were judged too. Of 87 seeds of 200 s on 4208d09, three failed. All three had default timers, and were mistakes in new rules of the check.
That is weak evidence: version 0.2 broke a rule in about one longer seed of 400.

## One seed in seven

Of 83 seeds of 200 s on 69ac5d1, with every option left to the seed, 14 broke a rule. The rate on 2673e0b was about the same.
No report named a lost field or a wrong value. Those about progress and storage had the causes below.
The others were about subscribers and reinstating, and belong to [attempts](attempts.md).

| Seeds | Finding | Cause | Fix |
| --- | --- | --- | --- |
| 830005, 830037, 830071, 830082 | The status shows damaged volumes for good | A stopped clean-up keeps strays in place. Scrub reported the damaged ones, which no repair mends | Status and repair count only what the catalog places on that disk |
| 830012, 830048, 841200 | A site without sealing keeps expired fields | Constant fields of 184 bytes, each in a page that a live field shares. Only whole pages were punched | The hole covers the field's exact bytes, so the file system zeroes the rest |
| 830002 | A full site refuses steps after the expiry | Disks kept room to seal 1/32 of their size, and a volume's last step takes it past that. An order to seal waited for the expiry, and the filler then took the freed room | The reserve follows the largest volume on the disk, sealed or not |
| 830002, 810001 | Refused tries stay on a full site | One node refuses while two have written. Those bytes went aside for three days: 1.2 MB of one 10 MB disk within five seconds | An upload that fails before its commit frees what it wrote |
| 841006, and probably 820021 | During a hung disk, a read calls its own site unreachable | Both gateways had refused a step, so the client sent its next read to another site, beyond a cut link | Only a gateway that does not answer, or refuses a read, is passed over for reads |
| 845207 | The status shows a failing job for 20 minutes | A merge failed because its fields had just expired. Only a success cleared that, and the volume was dropped | The failure goes with the volume, or with the janitor's duty |
| 845103 | Dead bytes stay aside | A node dated them while its clock was four days ahead | What is dated in the future is timed by the monotonic clock. Dating it anew would free it early after a jump backwards |
| 820000, 830083 | The simulator runs out of descriptors | Its own leak. A killed process's objects are never collected, so each restart kept that node's volumes open | A process's files are closed when it dies |

With these, `fill-site` again demands that no expired field is in any file, under any brakes.

### What a failed upload leaves

| Option | Verdict |
| --- | --- |
| Let what is kept aside give way to ingest | No. A full disk is just when things go wrong, and the folder may hold the last copy of something |
| Have the janitor compare unnamed fields with named ones, and free the duplicates | It needs each field's key, and frees nothing if the step is never saved |
| **The gateway releases what it wrote, if no commit has seen it** | It alone knows that for certain, and needs no new call |

The first failure used to cancel the other copies' writes, which then landed unseen. Now they run on, for two seconds at most, and the
volume stays open until they are released. What a failed commit or a killed gateway leaves is still kept aside.

### Mistakes of the checks

| Seed | Mistake | Now |
| --- | --- | --- |
| 830049 | A withdrawal needs every site, and for 177 s one or another was down. The workload's loop of tries counted as one call of over 120 s | A try that is refused within 60 s, during an outage, does not count. This is weaker than before, for changes to simulations only |
| 842458 | A bare upload spent its 20 s of tries on one paused gateway, and the lake was blamed | It tries them in turn, and counts from the first failure, as the client does |
| 841363 | With shared machines, the runs that are to expire did not fit into the 6 MiB that `fill-site` leaves. Most had expired before the site was full | It leaves 10 MiB, so all of them expire on a full site |

A second profile of a seed found [no hot spot](simulator.md#speed) either: the collector and ecCodes take 5% each. Nothing was changed for speed.

### Runs after the fixes

Seeds that were still running when a batch was stopped are not counted. Those are more often the long ones.

| Commit | Seeds | Broken |
| --- | --- | --- |
| 6a8a49a | 30 of 200 s, from 845000 and 845100 | 2: 845103 above, and a mistake of the workload in reinstating |
| e9133b1 | 58 of 200 s, from 848000, 848100 and 848200 | None. That allows a true rate of up to 5% |
| be93d3a | 8 of 100 s with only `cut-link` and `cut-link-one-way` | 3 |

## Open

- [Faults of links alone](links-alone.md) showed what faults of sites hide.
- In one run a good token was refused as expired under clock faults. A starting gateway could indeed take the later of two readings, which is fixed, but that run was not repeated.
- A surplus copy that went aside kept its fields past their expiry. That has [since been fixed](last-storage-seeds.md#spare-copies-that-outlived-their-fields).
