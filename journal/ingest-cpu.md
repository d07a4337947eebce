# The CPU that a GB costs to save and seal

## The problem

The aim is 10 CPU seconds for each GB of 100 MB fields over the whole site, with TLS, three copies and sealing,
and four gateways for 4 GB/s. A first round missed both, at 18.6 and seven gateways. The sections up to the second round are its record.
[The second round](#the-second-round) built what it proposed.

All figures are CPU seconds a GB, from `perf` and each thread's clock, on a 32-vCPU AMD EPYC VM at load averages
of 20 to 45. They vary with the neighbours: one run of 16 steps gave 7.2 and 9.5 where the table has 8.2 and 12.
The workload is that of `benchmarks/ingest_cpu.py`, which was written afterwards and gave 8.05 and 9.63: one gateway,
six nodes, and two writers of 12 steps. The release's saving alone took 10.2, in one run on three nodes.

## The roofline

| Work | Passes | Each | In all |
| --- | --- | --- | --- |
| AES-GCM: in at the gateway, out and in for three copies, and for 1.6 bytes of shards | 10.2 | 0.36 with OpenSSL 3.0, 0.09 with 4.0 (`openssl speed`) | 3.7, or 0.9 |
| TCP, both ends | 5.1 | 0.5 | 2.5 |
| Indexing: a CCSDS decode and two checksums | 1 | 0.65 | 0.65 |
| Digests, at the gateway and on three nodes | 4 | 0.06 | 0.25 |
| Direct transfers: three copies, the source, the scratch file thrice, shards twice | 11 | 0.08 | 0.9 |
| The sealed form's own code, and its proof | 1 | 1.8 | 1.8 |

The rows after the first are rounded estimates from the profiles. That is 9.8 with OpenSSL 3.0 and 7 with a newer one, before a single copy in memory or line of Python.
So this design can hardly meet 10 on OpenSSL 3.0, which does not use the wide AES instructions.

## What was kept

| Alternating runs | Saving | Sealing | Both |
| --- | --- | --- | --- |
| Before | 9.8, 9.5 | 14.7, 14.4 | 24.2 |
| With the first three changes below | 8.4, 8.1 | 12.3, 11.7 | 20.2 |
| With all four | 8.9, 8.3, 8.3 | 10.0, 10.1, 10.2 | 18.6 |
| The same, with OpenSSL 3.5 (one run) | 6.4 | 9.1 | 15.5 |

| Change | Evidence |
| --- | --- |
| Bulk within a site leaves BBR for Reno | Without the `fq` queue, BBR sets a timer for each packet. A sender took 1.15 with it, and 0.73 with CUBIC. Reno does not pace either, and needs no privilege. In whole runs the gateway gained only 0.3. A machine whose default is not BBR gains nothing. |
| A large body is received on a page boundary | The direct write had copied it first: 0.44 for three copies, and 0.12 to pin the copy's small pages. |
| Large shards are written and read back past the page cache | The read-back was 2.8 and is 0.4; the writes were 0.8 and are 0.3. It also now reads the disk for certain. Scrub takes the same path. Mending stays in the cache, where readers are. |
| Shards are sent 8 MiB at a time, not 2 | Fewer calls, and buffers that are used again. A builder holds two rows, 208 MiB at 10+3. |

The first guess was that the gateway was the cost. Sealing was larger than all of ingest, and half of it was the kernel.
One early run, of 18 steps, sealed at 20. It was not repeated, and its cause is unknown.

## What failed

| Option | Result |
| --- | --- |
| [Encrypting into memory](ingest-cpu/batched_tls.py), for one system call a batch and not one a record | Alone, at 1 MiB: 0.73 against 0.73; at 4 MiB, 0.94. In a gateway, at 256 KiB, worse: its threads' time in the kernel rose from 1.3 to 2.1, much of it handing over the GIL. `SSLSocket.sendall` takes it once a field. |
| `SO_RCVLOWAT` on the node, for fewer wake-ups | 0.85 to 0.82, within the noise |
| Calling OpenSSL's `read` without Python's wrapper | A node 0.91 to 0.93, a gateway 1.22 to 1.21 |
| Taking an upload's chunks unjoined; a buffered protocol under aiohttp; both with a 1 MiB buffer | 1.14, 1.15 and 1.24, against 1.22 |
| Reno on ordinary calls too | A small step's median: 15.6 ms against 15.5 |

## The gateway's loop

It takes 1.5 to 1.6, as in the release (1.65), and 1.2 to 1.3 with OpenSSL 3.5. Of 1.57: decrypting 0.46, the kernel 0.44,
copies 0.28 and Python 0.22. By arithmetic a gateway then takes at most 650 or 800 MB/s, and 4 GB/s needs seven or five.
Each would also send three times that, and use 5 cores a GB/s. No run came near: two writers saved 240 to 320 MB/s on one disk.

## Not built in the first round

| Idea | What it should give |
| --- | --- |
| A chain: the gateway sends one copy, and each node passes it on | No CPU for the site. It moves 1.5 of the gateway's 5 to nodes, and cuts what the gateway sends to a third. The loop stays the limit. |
| Indexing on a node | 0.65 off the gateway's threads, and none off its loop. On each of three nodes it would cost the site 1.3 more. |
| **Writers send large fields straight to nodes**, with a permit | The only design that takes the loop out, and it saves the site a hop, about 2.4. See below. |
| Reading a volume past the cache when sealing it | About 0.8. The kernel reads each slab's parts with `pread`, and would need aligned buffers. |
| A builder writes its own shard without TLS | About 0.5 on six nodes, and 0.2 on thirteen |
| Sealing from memory without the scratch file | About 1, but a volume is up to 32 GB |
| Kernel TLS | It would remove most copies. Python 3.11 cannot ask for it, and this kernel lacks it. |

For the third, a writer would send the gateway only a field's header and length. The gateway allots the address, and returns
the volume's nodes with a signed permit for that address, size and a minute. The writer sends the body to the first node, which
indexes it and passes it to the others. Each answers with a signed digest once it has synced, and the gateway commits only with
all of them. A writer that cannot reach nodes, or a site with an older node, uses today's path. What makes it large is that
nodes must then face writers, and distrust their GRIB. With the next three rows and OpenSSL 3.5, the estimate is about 11.

## Small steps in the first round

Naming had grown dearer and the commit had gained work, but a step has not slowed. Two clusters taking turns, ten steps
at a time: a median of 15.5 ms against the release's 16.4. The gateway's CPU for 400 steps was 3.3 s against 3.8, twice.
That is 5% where 11 to 25% is needed, and FDB was not run again. A step still [waits for four syncs](ingest-latency.md).
A gateway's first step takes 1 s, to start ecCodes, which is 6% of the comparison's run.

## The second round

Two processors were used. The busy VM has a Zen 5, with AVX-512 and wide AES. A quiet one has a Zen 3, with AVX2.
The workload is `benchmarks/ingest_cpu.py --steps 14` on six nodes, which now counts child processes too.

### TLS

A hop, sender and receiver together, between two processes on the Zen 5. Medians of three, but for the second row, from [a script](ingest-cpu/tls_hop.py).

| Way | CPU s a GB | |
| --- | --- | --- |
| Python's `ssl`, OpenSSL 3.0 | 2.0 | |
| pyOpenSSL as it comes | 1.6 | `cryptography` brings OpenSSL 4, but each record of 16 kB takes the GIL several times |
| Its `SSL_read` in a C loop, on the socket | 1.0 | Landed first |
| **The same through memory, a system call for 256 kB** | **0.75** | Kept |
| Our own AES-GCM frames of 256 kB, with a key sent over TLS | 0.65 | Not worth a protocol of our own |
| No encryption | 0.6 | The floor |

So real TLS came within 0.1 of frames of our own, and a writer's stock `ssl` can talk to it. The price is 80 lines of C, and three private
attributes of pyOpenSSL. Encrypting into memory had [failed before](#what-failed) only because Python did the batching.
A node has one port, and its event loop owned the TLS there. Now it peeks at the handshake's first message, and a caller that offers the
protocol `cubelake-bulk` gets a thread. The messages are the same either way, so a node of the first release needs no other treatment.

### The roofline again

| Work | Passes | Each, Zen 5 | In all |
| --- | --- | --- | --- |
| TLS and TCP: half a hop from the writer, two for copies, 1.3 for shards | 3.8 | 0.75 | 2.9 |
| CCSDS decoding: to index, and for the block sums | 2 | 0.45 | 0.9 |
| The sealed form's coding and its proof, less the decoding | 1 | 0.9 | 0.9 |
| Digests and checksums | 12 | 0.06 | 0.7 |
| Direct transfers: three copies, the source, the scratch file thrice, shards twice | 10 | 0.06 | 0.6 |
| Parity | 1 | 0.1 | 0.1 |

That is 6.1. The other 3 are Python (1.0), copies out of the scratch file and into a builder's own shard, hand-overs between threads, and the gateway.

### What each change gave

One run each on the Zen 5, at load averages of 15 to 50, so a difference of 0.5 is noise.

| After | Saving | Sealing | Both |
| --- | --- | --- | --- |
| The first round | 9.8 | 9.1 | 18.9 |
| [Direct writes](direct-writes.md), `SSL_read` in C, and parity without pyeclib's copies | 4.5, 4.8 | 8.7, 8.1 | 13.1 |
| TLS through memory; the source read past the cache; shards that arrive aligned | 4.1, 3.8, 3.8 | 7.2, 6.0, 6.0 | 11.3, 9.7, 9.7 |
| AES-128 | 3.5, 3.9 | 5.7, 6.2 | 9.1, 10.1 |
| A builder writes its own shard, and shards are read back in longer turns | 3.8, 3.7 | 6.0, 5.3 | **9.8, 9.0** |
| The same on three nodes, whose code of 1+2 moves three whole shards (13.1 before the last change) | 3.7 | 7.2 | 10.9 |
| Through the gateway, on six nodes, before the last change | 4.9 | 6.1 | 11.0 |

Reading the source directly pays only in large parts. In parts of 72, 288 and 1,500 kB it cost 0.75, 0.23 and 0.05, against 0.8 to 1.0 through
the cache, and at 72 kB it was half as fast. A full volume of 340 fields had parts of 72 kB, so the benchmark's short volumes would have
flattered it. A slab is therefore now at least 1/320 of the grid. A volume of 100 fields then took 2.4 to build and cut into shards,
against 2.5 for one of 16, in 280 MB of memory. A full one was not timed.

### A quiet machine was slower

We expected the quiet VM to give about 7. In three alternating runs it gave 14.8 (14.2 to 15.5), against 20.9 (20.1 to 26.6) for the first round.
We blamed fresh pages, and then wake-ups of idle cores. Both guesses were wrong: large buffers are made only in the warm-up, and
eight pinned cores gave the same. The profile showed the older processor. There AES takes 2.9 where the Zen 5 takes 0.8, decoding 1.8 for 0.9, and copies in memory
2.1 for 1.1. AES-128 was chosen for that reason. The Zen 3 was not timed again after it, or after the change that followed.

| Not built | What it should give |
| --- | --- |
| Decrypting straight from the received bytes, without OpenSSL's memory buffers | About 0.5 on the Zen 3 |
| Keeping the block sums from the first decode | 0.45 to 0.9, for a larger index and another stored format |
| Kernel TLS | Most of the copies. This kernel lacks it. |
| Not merging small stripes that are about to expire | With runs of 8 steps that lived 40 s, each byte was sealed 1.5 times, probably for this reason. With full volumes nothing merges. |
