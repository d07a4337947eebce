# Open steps in memory

## The problem

A point seeks two or three times to each unsealed step. By the model of the full site, the three disks of a popular running simulation need 139% of their time at 50,000 requests an hour.
[The earlier rule](newest-steps.md) read a field into the page cache after 75 seeks. Every new step paid that again, a series with fewer than 75 requests a minute never got there,
and what stayed was for the kernel to say: it had no budget, and nothing could be promised of it.

The roofline is no disk operation at all, since each byte passes through the node's memory on its way to the disk.

## Options

Only the kept ones were built. The others were rejected by argument.

| Question | Option | Verdict |
| --- | --- | --- |
| Where | Write followed series through the page cache | No budget, and any large read pushes them out |
| | `mlock` on the data file | Needs a raised limit, and a direct write or a punched hole beside locked pages is delicate |
| | Buffers, with a second way for the kernel to read | Every reader in C takes a descriptor, so this would be a second path |
| | One sparse file in memory for each volume | Eviction would punch holes under readers |
| | **One write-sealed `memfd` for each field** | The same code cuts it under the same checksums, and a reader's reference keeps it. It costs a descriptor, so a field is charged at least a 16,384th of the budget |
| What gives way | The least recently used | One scan empties it |
| | **The fewest recent requests for each byte, by a margin of two** | Counts halve in five minutes. Without the margin, equals would swap at 100 MB a time |
| What counts | Each cut | Our first draft. A reduction cuts a field in up to 1,500 bands, so one global mean would have looked like 1,500 analysts |
| | **Each request** | By its id. Only the last id is kept, so two scans that interleave on one field still count in full |
| Which copy | Only the one that will serve the step | A node does not know its place among the usable copies, and a hedge or a dead machine would go to the disks |
| | **All three, but a step that readers pass over is worth nothing** | It is a spare while there is room, and the first to go |

Right answers do not rest on eviction. A read looks its fields up in the disk's table first, and memory serves only an entry that is equal in every column, with the digest.
If a checksum fails in memory, the field is dropped and the call is cut from the disk, which is not blamed. Only cuts of values use memory, so scrubbing, repair and sealing see the disk.

A `memfd` refuses `RWF_NOWAIT`, so at first every cut from memory still queued for the disk: 62 turns in the test that now demands none.

## Measured

`benchmarks/open_steps/seeks.py` counts the turns at three nodes' disks, and checks every value. 20 runs are asked for by Zipf's law, with 60 requests between steps, and a scan of the unread variable every eight.
Fields of 98 kB are cut, loaded and charged as if they had 100 MB. No hard disk was timed: a disk's share is seeks ÷ 150 plus bytes ÷ 200 MB/s, at 50,000 requests an hour, without ingest or scrubbing.
Each cell has the seeks a request and the busiest disk's share, in the last third of the steps. The first row is three seeds, and the others one run each.

| | 238e1e2e | With 32 GiB a node |
| --- | --- | --- |
| The page cache emptied before each request | 22.2 to 22.6; 92 to 98% | 2.4 to 3.1; 18 to 26% |
| The same, in the first third, while nodes learn | 5.1 to 5.2; 22 to 25% | 3.6 to 3.8; 17 to 19% |
| `--memory 8`, which holds half of one copy | | 4.4; 32% |
| `--requests 400`, where the full site has 1,800 | 22.8; 98% | 0.0; 0% |
| `--warm --nside 512 --runs 3 --steps 12 --requests 100` | 2.7; 13% | 0.0; 0% |
| `--warm` | **2.0; 7%** | 1.1; 14% |

- **The last row is a loss.** A field of 24 pages is soon all in the page cache, while its whole read is charged as 100 MB. True fields would behave so only if everyone asked for the same few places. Counting only the cuts that miss the page cache would mend that.
- An emptied page cache is the old rule's worst case, since it reads whole fields and loses them. Small neighbours share reads, so a field costs 1.1 seeks here and not two or three.
- The first build gave 7.6 to 10.5 seeks, and fewer with less memory. That was [a bug](bugs/1130-fields-in-memory-counted-as-seeks.md). The row of 400 requests is from before its fix.
- The simulator's usual run serves nothing from memory. With the thresholds taken out, seeds 11301 to 11303 cut 10,625 of 17,211 fields from it under 25 faults, and kept every promise.

## Left open

- A node knows columns and not series, so each new volume is learnt anew: 38 requests and one whole read for a copy's first steps.
- The copy into memory comes before a step's acknowledgement. It was not timed.
- Downloads of whole fields do not use it.
- The files count as shared memory, not in the process's resident size. A control group does count them.
