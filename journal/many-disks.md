# One node for all of a machine's disks

## The problem

Every disk was a process, so a gateway's costs followed the number of disks. At 1,000 disks an idle gateway took 0.45 cores and 6,000 descriptors, and its loop stood still for 89 ms at a time.
A point made one call for each disk that it touched. Each process also claimed a quarter of its machine's memory for shards' tables.

## What was chosen

The catalog, placement, repair and hedging still think in disks. Only connections, heartbeats, messages and memory became the node's. So no stored byte changed, and joining nodes is just a renaming.

| Question | Chosen | Not chosen, and why. None of these was built |
| --- | --- | --- |
| How a call finds its disk | It names the folder and the disk's serial | A connection for each disk is the cost that had to go. A node with one folder still uses that, since the last release speaks nothing else |
| One read call | The transport bundles a request's calls, and their replies. A reply is held for half its hedge's delay at most | One read with one joined answer would save more for each disk. But a slow disk would hold up the rest, and the gateway could not tell which to go round |
| Heartbeats | One call that waits for no disk. A disk with anything unusual to say is then asked alone, by the old rules | Sending only vitals that changed would flatter an empty benchmark. On a real site, scrubbing changes every disk's counters all the time |
| Threads | Each disk has its own, even behind `asyncio.to_thread` | A hung disk would fill a shared pool |
| Threads that a replaced disk lets go late | All paths lead through a descriptor of the folder, which is then pointed at `/dev/null` | Waiting for them lets a hung disk block its own replacement |
| An unmounted disk | The node makes no folder, and refuses one under a mount point of `/etc/fstab` that is not mounted | `RequiresMountsFor` would stop twelve disks for one |

A rollback under the running node shows because the probe file no longer has what was last written. That misses a rollback of under a second.

Four things were the process's, and would have let one hung disk stop the others: the lock around restoring a field, the kernel's lock around announced reads, the four carriers of large calls, and the memory for deposits.
The kernel's note of whether the disk is slow is still the process's, so a node that mixes flash and hard disks joins its reads less well.

## An idle gateway

`python benchmarks/idle_site.py --together 7`, with 84 machines of 12 empty disks, TLS and etcd. Each row is one run, on a machine whose load was 20 to 125 on 32 cores, so the times are inflated and uneven.
A stall is the longest processor time between two ticks of a 1 ms timer. The profiler ran during some of the middle rows.

| | The janitor's cores | The other's | The janitor's stall, ms | Descriptors | A new site's start, s |
| --- | --- | --- | --- | --- | --- |
| 238e1e2e | 0.40 | 0.90, with only 2,227 descriptors open | 284 | 6,111 | 65 |
| Shared connections and heartbeats | 0.39 | 0.18 | 165 | 569 | 16 |
| Health and standings are kept, disks share one Pulse, and heartbeats take turns | 0.17 | | 22 | 569 | 27 |
| The highest index, enrolment and heirs are kept too | 0.11, 0.097 | 0.097, 0.082 | 16, 15 | 569 | 55, then 8 |

The wrong guess was that connections were the cost. Sharing them did little for the janitor: 42% of its time went into describing every disk about seven times a heartbeat.
Now a link says when it changes, and whatever follows from the links is kept until then. The site's time and its highest claim had also been worked out from every disk, for every request.

**The targets of 0.05 cores and 10 ms were not met on that machine.** About 60% of what is left is 168 heartbeats a second, of which a fifth is encrypting and sending. Nothing else has over a tenth.
At an estimated 100 µs for a call and 5 µs for a disk, the roofline is 0.03 cores.

### Vitals only when they change

A later profile had a third of the janitor's time in decoding and comparing vitals that it already had, and a tenth in summing them up again.
Now a heartbeat names the digest of the last report, and a node that would say the same answers with its clock alone. Anything that touches a disk's link makes the gateway ask in full, and it still checks each report against the catalog.

| One run each, at loads of 10 to 25 | The janitor's cores | The other's | Their stalls, ms of work |
| --- | --- | --- | --- |
| Before | 0.155 | 0.120 | 15.2; 8.2 |
| Vitals only when they change | 0.075 | 0.069 | 10.7; 7.3 |
| The sealer's sum, the median disk and the standings are kept too | 0.084 | 0.079 | 9.5; 6.5 |

The last change removes 17% of the profile, which this machine's noise hides. A disk that is written or read has news at every heartbeat, so a busy site gains nothing, and its nodes pay for the digest.
What is left is mostly the 168 calls a second, each on cold caches. Fewer heartbeats would cut that, but they are also how a silent machine is noticed within a second.

## The GIL

`python benchmarks/reads_beside_ingest.py --steps 8`: three machines of four disks take 67 MB/s each, a machine's share of the full site, in fields of 25 MB. Every answer is checked.
Three rounds in turn, at a load of 47 to 79. These are a point's p50 in ms, with the range of p99.

| | Idle | Ingest | Sealing |
| --- | --- | --- | --- |
| A process for each disk | 7.1, 10.1, 12.0 (27 to 39) | 8.4, 15.5, 17.1 (31 to 68) | 8.2, 12.3, 13.9 (32 to 49) |
| One for each machine | 6.7, 6.9, 10.2 (24 to 32) | 8.8, 11.6, 18.4 (35 to 63) | 7.3, 8.3, 10.5 (23 to 34) |
| And a switch interval of 0.5 ms, not 5 | 7.6, 6.7, 6.7 (23 to 30) | 8.6, 9.6, 7.4 (34 to 49) | 7.3, 8.5, 7.4 (29 to 30) |

Reads are not starved at this rate, so sealing stays in the node's process. The shorter interval's gain is within the noise. It stays because it bounds each wait for a thread that runs Python.
Before sealing moved into memory, about half of the time for which its threads held the GIL went into the scratch file's checksums. Merges of 100 MB fields were not timed.

## Memory

The manual's 12 GB is a sum of budgets, and was not measured: 3 GiB of deposits, about 6 GB for sealing, 2 GiB for gathering and rebuilding, and 0.6 GiB of caches.

## Checks

With `--disks`, the simulator found [one bug](bugs/970-a-renamed-node-is-not-reached-by-other-nodes.md) in two seeds, and five more seeds kept every promise. So did 90 s of the promise check on real processes, with 17 faults.
