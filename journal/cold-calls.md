# What a call costs a node whose caches are cold

## The problem

After [the last round](read-cpu.md) the nodes took 17, 84 and 296 ms without calls for a point, a small basin and a full one, where 10, 35 and 150 are allowed.
The kernel alone took 6, 27 and 158. A point with its calls took 35 ms, and points are nine tenths of the mix.

`perf` showed where a point went: 41% to the interpreter, 34% to the system and 14% to the kernel. A call made about 140 Python calls even
after the first changes below, and each took about 7 µs, where a warm one takes 0.1. A node sleeps between calls, so each begins with cold caches and
cold branch predictors. So does the thread that it wakes, on another core. What counts is how much different code a call touches, and how often it sleeps.

## The roofline

For smooth 16-bit fields, by arithmetic from the costs of the parts on a Zen 5.

| ms | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| 96, 350 and 800 direct reads at 10 µs | 1 | 3.5 | 8 |
| Checksums, which bring the bytes in from memory, at 12 GB/s | 0.3 | 2.5 | 12 |
| 2,700, 25,000 and 120,000 cubes at 0.3 µs | 0.8 | 7.5 | 36 |
| Scalings, and series or records for the wire | 1 | 6 | 30 |
| **Without calls** | **3** | **20** | **86** |
| 8, 12 and 90 calls at [0.34 ms](read-cost.md#what-a-wake-up-costs), and sending at 0.4 s a GB | 3 | 10 | 80 |

## How it was measured

Two runs of one commit on these VMs differ by more than most changes gain. So [by_site.py](cold-calls/by_site.py) gives each site's nodes another source, and rotates them.
The lake had three sites of six nodes on eight cores, at nside 64, with every answer checked. Its stripes were [turned](#what-is-left), so a point made 16 calls.
Each figure is a share of what d38b8de took in the same run, which was 34 to 38, 120 to 169 and 578 to 638 ms with calls.

| Each row adds to the last: with calls; without | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| Threads without an executor's futures | 0.94; 1.01 | 0.82; 0.94 | 0.92; 0.97 |
| No Python for each stripe, and no second plan after a miss in the page cache | 0.82; 0.88 | 0.81; 0.93 | 0.90; 0.95 |
| Points past the page cache | 0.75; 0.72 | 0.84; 0.87 | 0.88; 0.90 |
| The event loop waits for a quick disk | 0.57; 0.66 | 0.80; 0.88 | 0.80; 0.88 |
| 16-bit lanes, scalings fetched ahead, and batches back on threads | **0.56; 0.64** | **0.80; 0.81** | **0.84; 0.82** |
| Not kept: threads take no turn at a quick disk | 0.57; 0.66 | 0.76; 0.74 | 0.81; 0.75 |

The last row would let an analyst's batches go round the disk's queue, for 4% of a basin.

## Threads

`run_in_executor` makes two futures, chains them, and takes a condition and a semaphore that are written in Python. Our pools for the watchdog and for fairness
wrapped that twice more. Now a queue written in C takes the job, and the thread sets the loop's own future. The simulator keeps its pool behind the same interface.

The same went to a node's writes and upkeep, and to a gateway's threads. In the mix, 40 small fields a second at each site had cost the nodes as much as all reads.
With the sites in rotation, twelve nodes took 1.10 cores for that ingest, 0.94 with these threads, and 0.81 once a small append ran less NumPy and built no path.
The three rounds ranged over 0.98 to 1.17, 0.90 to 0.97 and 0.75 to 0.84.

Threads in C, with no GIL at all, would save about 20 more Python calls. But the disk's queue and the watchdog would then need a second form that the simulator does not run.

## The event loop waits for a quick disk

**Replaced** by [a loop that never waits](a-loop-that-never-waits.md).

A cold point woke a thread, which slept for the disk, and then woke the loop: four cold starts. Now the loop gives the disk all of a call's reads at once,
with `RWF_NOWAIT`, and waits for up to 5 ms. If they are late it leaves their memory to the disk, and a thread reads them again.

- It waits for at most half of its time, takes no turn, and never waits for a disk that measures as a hard one.
- After a vain wait it does not wait for 0.1 s, and that pause doubles up to 30 s. So a hung disk costs the loop 5 ms now and then.
- I first let the disk's measured speed decide alone, at 0.5 ms a read. But long transfers make busy flash measure 1 to 2 ms, and the way was then seldom taken.
- I also let batches wait. A sixth of a small basin's reads then came too late and were made twice, 470 for 403. They are back on threads.
- An `eventfd` would let the loop go on meanwhile, but wakes it for each read. I did not build it.

[Earlier](read-cpu.md#reading), points gained nothing from direct reads. Each read had opened its file again, and asked the cache by mapping a page. A shard now keeps a second
descriptor, and `cachestat` is asked where Linux has it. In the kernel alone a point went from 6.2 to 4.1 ms. On a hard disk a point still fills the cache at once.

## Unsealed fields

A call that named one unsealed volume took the long way for its stripes too, and each of a field's two to five reads waited for the disk by itself. Now the stripes
are cut first, and the kernel hands back the rest. At the first miss in the page cache it reads up to 256 fields in rounds: all heads, all entries, all pieces, and
two more rounds behind a bitmap. Twelve cold fields take three or five turns, whatever the area. This was not timed by itself.

## 16-bit lanes

[The coder](cube-coder.md) has 32-bit lanes for every width. With AVX-512, the usual cube of a 16-bit field now has a second decoder, in which a cell's 32 steps are one vector.
Sums are right modulo 2^16. Divisions are not, so they are made in stages, and the decoder then checks that each step's values span at most 13,000. By induction its values are
then exact. Otherwise, and for sparse, ragged or short cubes, the general decoder runs. Columns for the wire keep 16 bits with AVX2 too.

[kernels.py](cold-calls/kernels.py) runs builds in turn, cold. These are medians of 20 places, with the worst in brackets.

| The kernel's ms | Point | 125 cells | 1,000 cells |
| --- | --- | --- | --- |
| Before | 4.5 (16) | 29 (81) | 151 (224) |
| 16-bit lanes and columns for areas | 4.6 (13) | 25 (144) | 129 (210) |
| For points too, with scalings fetched ahead | 4.0 (10) | 26 (84) | 126 (207) |
| AVX2, before | 4.1 (8) | 44 (110) | 232 (285) |
| AVX2, after | 4.0 (7) | 42 (87) | 215 (240) |

I expected the decoder's time to halve, and the whole to fall by a third. It fell by a sixth. The profile is now flat: decoding 42%, records 28%, checksums 10%, columns 10%, and the rest reading.

| Tried or worked out | Why not |
| --- | --- |
| Send cubes as they are stored | A full basin's cubes are 137 MB and its records 117, and a small one's 28 and 16. It would save the mix 1 ms a request, and the client would decode |
| Records by columns, which need no transposing | One width for 32 steps costs about a seventh more bytes, and both clients need a new encoding |
| Decoding records with AVX-512 in the client | 78 ms against 87 for a full basin, which its four threads share. With masked stores it was slower than AVX2 |

## Fewer reads

Gaps between a basin's chunks were read until they added a tenth, less 24 kB, to that stripe's bytes. For a small basin that is less than one chunk, so no gap was ever read.
Now what one stripe leaves of a twelfth is the next one's. In a model of 300 basins of noisy fields, a budget of 7% took 125 cells from 383 reads to 344 for 5% more bytes,
and left a full basin as it was. Shallow stripes, of which a series has at most 32, read through gaps of up to 160 kB.

A lane's variables shared a layer if their volume had under 16 steps, as the last of a job's often has. A merge then put that layer into the first variable's sheet,
and a full basin read it for the others chunk by chunk. One lake took 1,250 to 1,330 reads for that reason. A volume of up to eight columns now gives each its own sheet from
eight steps on, and the same load took 1,058. Volumes of under eight steps still share, since they could not otherwise be cubes. A hard disk reads through those gaps in any case.

Reading through gaps of 256 kB in shallow stripes gave no result that stood out from the changing number of unsealed steps, and was dropped.

## Where it stands

[Performance](earlier-figures.md#cold-reads-at-true-size) has the tables. A point meets its 10 ms with AVX-512. **Basins take 1.1 to 1.5 times their targets.** I blamed their calls,
but on three nodes a site, where nothing spans and a small basin makes 12 calls, they still took 44 and 212 to 228 ms, beside the kernel's 26 and 126 alone. There the client and the gateways
keep all eight cores busy meanwhile, and we think that shared cores and caches are the difference. That was not tested on a larger machine.

**In the whole mix I could not show a gain.** At 100,000 an hour with TLS, etcd and ingest, eight cores are overloaded. The nodes took 91 ms a request in one run before, and 82 and 94 in two
after, while the gateways' figure rose from 57 to 62 and 68. With the sites in rotation at 50,000 an hour, two copies of the new source took 1.00 and 0.83 of the old one's CPU, so that trial
cannot tell either. Without ingest the nodes took 52 and 59 ms. A point that includes running series takes three times the CPU of a merged one, and that is the next thing to cut.

## What is left

- **Calls.** On the small grid a basin spans shards, so a small one makes 50 to 100 calls and a full one up to 184. Each costs about 0.5 ms without the call itself, and 1.3 with it.
- **Flash is often taken for a hard disk while a lake is loaded,** and its stripes are then [turned](sharing-disks.md#turning-a-series-stripes) for good. That doubles a point's calls.
- **A chunk in the neighbouring shard.** A stripe's sheets alternate band by band, so near a shard's edge some lie in the next one, and the node fetches them the long way. That is about a tenth
  of the calls on the small grid, with its 16 bands. By arithmetic it is 4% at true size.
- **A run's last steps, if under eight,** stay as records in a stripe of their own, or share a layer. That is one more read for a point, and up to 44 for a full basin on flash.
