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
- With the default `keep_aside`, two expired fields stayed on a full site. A refused try of an upload had left them, and such bytes are rightly kept aside. In seed 810001 the clean-up's
  brake held such bytes in place. With default brakes the fault now looks only at shards, where the acknowledged fields are.
- We thought that a subscriber who names a stream's site needs only that site. In seed 810001 the run had begun at another, for which it rightly waited.

## Runs

Before this entry was written, 37 new seeds of 70 to 100 s kept every promise. Ten of them were kept to faults of machines, clocks, disks and links.
So did 11 more of 100 s, once attempts were judged too. Of 87 seeds of 200 s on 4208d09, three failed. All three had default timers, and were mistakes in new rules of the check.
That is weak evidence: version 0.2 broke a rule in about one longer seed of 400.

## Open: 14 of 83 seeds on 69ac5d1

The next batch had seeds of 200 s from 820000 on, with every option left to the seed. It is far worse than the short runs above suggested.
Four of these seeds were run again, and stopped before they ended. So the readings below come from the reports alone, and none is confirmed.

| Seeds | Setup | Finding | Reading |
| --- | --- | --- | --- |
| 820033, 820055, 820083, 820087 | Default brakes or timers | The status still shows 1 to 7 damaged volumes 120 s after a fault, and again 120 s later | All four have the default `cleanup_share`. Perhaps a stopped clean-up keeps damaged strays, which stay in the count |
| 820038, 820040, 820058 | No sealing | A full site keeps expired fields in its copies | Unknown. Either the lake does not free them, or the fault looks for bytes that it should not |
| 820054 | Default brakes, shared machines | A full site still refuses a step two minutes after it should have room | Unknown. It may be the fault that the reserves were meant to cure |
| 820021 | Short timers | Two reads of their own site call it unreachable, at the end of `hung-third-disk` | A link was cut too, so the client may have gone to a gateway beyond it |
| 820000 | No sealing | The simulator ran out of file descriptors | A killed process's files stay open in it. A leak in the lake is not ruled out |
| 820039, 820046, 820053 | Various | A subscriber to jobs that write side by side hears a step again as a backfill, with no withdrawal between | Not diagnosed here |
| 820051 | Short timers | After a reinstatement, reads get `Conflict`, and subscribers hear a step of the wrong site | Reinstating at every site seems to have brought back an older withdrawn step too |

No report names a lost field or a wrong value. A run with default brakes that shows damaged volumes ends that site's faults early, so those seeds also tested less.
