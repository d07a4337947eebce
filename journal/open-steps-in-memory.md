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

## Left open

- A node knows columns and not series, so each new volume is learnt anew: 38 requests and one whole read for a copy's first steps.
- Downloads of whole fields do not use it.
- The files count as shared memory, not in the process's resident size. A control group does count them.
