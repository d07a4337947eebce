# Sealing in memory, and merging with long reads

## The problem

Through a full merge, a byte was written 6.5 times and read 6.4 times. Counted operations put upkeep at 76% of the time of 700 hard disks at 4 GB/s.
Sealing wrote the body to a scratch file and read it twice. A merge read 512 kB at a time, in which a hard disk seeks for longer than it reads.

With three copies, a 10+3 code and every shard read back, the least is 5.5 writes and 4.4 reads. [The results](write-cpu.md) are within 2% of that.

## Sealing

| Option | Verdict |
| --- | --- |
| Send shards as they are made, and keep only parity | Shards are equal parts of the body, whose length is known only at the end. It would take two codings |
| A file in memory (`memfd`) | The prototype. It saved the passes and no CPU, since every byte is still copied in and twice out, through small pages |
| **Huge pages, into which the kernel writes chunks, and from which the proof reads** | Chosen |

There is one scratch space for all jobs. It fills its memory, and puts the rest into a file. So a small machine, or a volume of 32 GB, needs no other code.

**The budget** is the node's, since its disks share one process. A job waits for its size. We considered letting it begin with what is free, but a burst of lanes would then spill just when the disks are busiest.
A merge lasts many minutes, and takes at most half.

**A hung disk** must not keep the memory. Its watchdog ends the job, but cannot end the thread, which may wake and write later. So a failed job's pages go back to the system, and its addresses are never used again.

**Fresh pages** were dearer than we guessed. We expected 0.1 CPU s a GB to clear them. On this VM it was 0.3 to 3, probably as the host has to supply them too.
A node therefore keeps a job's pages for ten minutes, within the budget, and a seal uses one area first to read ahead and then to cut shards.

**The source** was read through the page cache, at 1.1 CPU s a GB. Each large field now has windows of its own, filled 4 MiB at a time past the cache. A sheet of over 32 fields still uses the cache, to bound the memory.

## Merging

Parity needs the same offset of all ten data shards, and each draws on 32 old stripes. So reads of 4 MiB take a window of 1.3 GB.

| Window | Memory of the builder | Reads a GB, with the read-back | Of 700 disks |
| --- | --- | --- | --- |
| 512 KiB from each stripe, as released | 1.0 GB | 3,088 | 24.4% |
| 2 MiB, all ten shards fetched at once and two windows held (the prototype) | 2.9 GB | Not counted | |
| 2 MiB, two shards fetched at a time, one window | 1.1 GB | 1,505 | 19.0% |
| **4 MiB, likewise, and shards sent 16 MiB at a time** | 2.3 GB | 1,239 | 17.3% |

Adding each shard to the parity as it is made would need only three shards' windows. We did not build it: it reads and writes the parity ten times, and sends to one disk at a time.

The kernel used to take the old chunks apart into layers, put those together again, and Python joined the result. Now it checks the old runs where they were received, notes where each cube lies, and copies it once.
Chunks of block sums lie between those of values, so ranges less than 256 KiB apart are one read.

## Checksums

[The rule](checksums-in-sealing.md) trusted a process's memory. But 13 GB now wait there for minutes, so the scratch space has a CRC-32C for each 4 KiB wherever it lies, and checks every read.
That runs in C without the GIL, at 0.04 CPU s a GB a pass, where the three passes in Python had been put at 0.7. A window gets its shard's checksums as soon as it is made, and not when it is sent, so the read-back finds a bit that flipped in between.

The bit-flip test has four more stages: the read-ahead, memory before and after the proof, and a waiting window.
